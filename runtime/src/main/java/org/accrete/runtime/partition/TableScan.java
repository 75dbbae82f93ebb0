package org.accrete.runtime.partition;

import java.util.List;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Source;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.state.FactSource;

/** A partition's parts of one table, end to end. Only the bound columns are ever touched. */
final class TableScan implements FactSource {
  private final List<TableFile> files;
  private final boolean keysOnly;
  private final int[] bound;
  private final long size;
  private int file;
  private long fileStart;
  private int first;
  private int count;

  /** The {@code deferred} columns are left to {@link #readDeferred}. */
  TableScan(Source.Scan source, List<Binding> deferred, List<TableFile> files) {
    this.files = files;
    keysOnly = source.keysOnly();
    bound =
        source.bindings().stream()
            .filter(binding -> !deferred.contains(binding))
            .mapToInt(Binding::column)
            .distinct()
            .toArray();
    size = files.stream().mapToLong(this::length).sum();
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    if (from < fileStart) {
      file = 0;
      fileStart = 0;
    }
    while (from >= fileStart + length(files.get(file))) {
      fileStart += length(files.get(file++));
    }

    first = (int) (from - fileStart);
    count = Math.min(limit, length(files.get(file)) - first);
    for (int column : bound) {
      readDeferred(column, columns[column]);
    }
    return count;
  }

  @Override
  public void readDeferred(int column, long[] values) {
    if (keysOnly) {
      files.get(file).readStored(column, first, count, values, 0);
    } else {
      files.get(file).read(column, first, count, values);
    }
    // Only for the tables that Table.mayHoldNegativeZero speaks of; it changes nothing in others.
    files.get(file).types().get(column).normalize(values, count);
  }

  private int length(TableFile part) {
    return keysOnly ? part.groups() : part.rows();
  }
}
