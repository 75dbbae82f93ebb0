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

  TableScan(Source.Scan source, List<TableFile> files) {
    this.files = files;
    keysOnly = source.keysOnly();
    bound = source.bindings().stream().mapToInt(Binding::column).distinct().toArray();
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
    TableFile current = files.get(file);
    int first = (int) (from - fileStart);
    int count = Math.min(limit, length(current) - first);
    for (int column : bound) {
      if (keysOnly) {
        current.readStored(column, first, count, columns[column], 0);
      } else {
        current.read(column, first, count, columns[column]);
      }
    }
    return count;
  }

  private int length(TableFile part) {
    return keysOnly ? part.groups() : part.rows();
  }
}
