package org.accrete.core.table;

import java.util.List;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.RowList;

/**
 * Some rows of a {@link SortedRunBuffer}, in order of their bins, each column in as few bytes as it
 * needs.
 */
final class BinnedRun {
  static final int BIN_BITS = 9;

  /** So that a full run is never among the small blocks that are never paged out. */
  private static final int LEAST_ROW_BYTES = 2;

  final MemoryBlock bytes;
  private final PackedField.Accessor[] columns;
  private final char[] starts = new char[(1 << BIN_BITS) + 1];

  /** Packs a sort buffer whose buckets are bins, and which has been sorted. */
  BinnedRun(CountingSortBuffer sortBuffer, List<ValueRange> bounds, Memory memory) {
    int rows = sortBuffer.size();
    long rowBytes = bounds.stream().mapToInt(ValueRange::width).sum();
    columns = new PackedField.Accessor[bounds.size()];
    long size = rows * Math.max(LEAST_ROW_BYTES, rowBytes) + Long.BYTES;
    bytes = memory.allocate(size, block -> pack(sortBuffer, bounds, block));
    noteStarts(sortBuffer);
  }

  private void pack(CountingSortBuffer sortBuffer, List<ValueRange> bounds, MemoryBlock block) {
    int rows = sortBuffer.size();
    long[] values = new long[RowList.BLOCK_ROWS];
    long offset = 0;
    for (int column = 0; column < columns.length; column++) {
      int width = bounds.get(column).width();
      columns[column] =
          new PackedField.Accessor(bounds.get(column).field(offset, width, rows), block);
      offset += (long) width * rows;
      sortBuffer.prefetch(column);
      for (int first = 0; first < rows; first += values.length) {
        int count = Math.min(values.length, rows - first);
        sortBuffer.readSorted(column, first, count, values);
        columns[column].write(first, values, count);
      }
    }
  }

  private void noteStarts(CountingSortBuffer sortBuffer) {
    for (int bin = 1; bin < starts.length; bin++) {
      starts[bin] = (char) sortBuffer.end(bin - 1);
    }
  }

  /** A bin's first row. The bin after the last starts where the run ends. */
  int start(int bin) {
    return starts[bin];
  }

  void read(int column, int firstRow, int count, long[] out, int outStart) {
    columns[column].read(firstRow, count, out, outStart);
  }

  /** Begins to bring rows into the processor's cache. */
  void prefetch(int firstRow, int count) {
    for (PackedField.Accessor column : columns) {
      column.prefetch(firstRow, count);
    }
  }
}
