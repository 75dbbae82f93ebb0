package org.accrete.runtime.partition;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Source;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.state.FactSource;

/**
 * A partition's parts of one table, end to end. Only the bound columns are ever touched, and blocks
 * that the {@link ScanBounds} rule out have no positions.
 */
final class TableScan implements FactSource {
  /** Consecutive rows of a file, or its groups. */
  private record Stretch(TableFile file, int start, int length) {}

  private final List<Stretch> stretches = new ArrayList<>();
  private final boolean keysOnly;
  private final int[] bound;
  private final long size;
  private int stretch;
  private long stretchStart;
  private int first;
  private int count;

  /** The {@code deferred} columns are left to {@link #readDeferred}. */
  TableScan(Source.Scan source, List<Binding> deferred, ScanBounds bounds, List<TableFile> files) {
    keysOnly = source.keysOnly();
    bound =
        source.bindings().stream()
            .filter(binding -> !deferred.contains(binding))
            .mapToInt(Binding::column)
            .distinct()
            .toArray();
    files.forEach(file -> add(file, bounds));
    size = stretches.stream().mapToLong(Stretch::length).sum();
  }

  private void add(TableFile file, ScanBounds bounds) {
    if (!bounds.admit(file, 0, file.rows())) {
      return;
    } else if (keysOnly || bounds.limits().stream().allMatch(limit -> file.isKey(limit.column()))) {
      stretches.add(new Stretch(file, 0, keysOnly ? file.groups() : file.rows()));
      return;
    }
    ScanBounds ofValues =
        new ScanBounds(
            bounds.limits().stream().filter(limit -> !file.isKey(limit.column())).toList());
    int start = 0;
    for (int row = 0, end; row < file.rows(); row = end) {
      end = row + Math.min(file.blockRows(), file.rows() - row);
      if (!ofValues.admit(file, row, end)) {
        addRows(file, start, row);
        start = end;
      }
    }
    addRows(file, start, file.rows());
  }

  private void addRows(TableFile file, int start, int end) {
    if (end > start) {
      stretches.add(new Stretch(file, start, end - start));
    }
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    if (from < stretchStart) {
      stretch = 0;
      stretchStart = 0;
    }
    while (from >= stretchStart + stretches.get(stretch).length) {
      stretchStart += stretches.get(stretch++).length;
    }

    int skipped = (int) (from - stretchStart);
    first = stretches.get(stretch).start + skipped;
    count = Math.min(limit, stretches.get(stretch).length - skipped);
    for (int column : bound) {
      readDeferred(column, columns[column]);
    }
    return count;
  }

  @Override
  public void readDeferred(int column, long[] values) {
    TableFile file = stretches.get(stretch).file;
    if (keysOnly) {
      file.readStored(column, first, count, values, 0);
    } else {
      file.read(column, first, count, values);
    }
    if (file.isLegacy()) {
      // So conversion, which is such a scan, leaves no -0.0 behind.
      file.types().get(column).normalize(values, count);
    }
  }
}
