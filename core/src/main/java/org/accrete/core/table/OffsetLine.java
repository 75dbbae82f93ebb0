package org.accrete.core.table;

import org.accrete.core.memory.RowList;

/**
 * The straight line that a series of offsets would follow if all its steps were equal. A file
 * stores each offset less the line. Rows are in order of a hash, so the differences are a random
 * walk: two bytes hold them where the offsets themselves need four.
 *
 * @param slope in units of 2^-32
 */
record OffsetLine(long slope) {
  /** The line that reaches {@code total} in so many steps. */
  static OffsetLine of(int total, int steps) {
    return new OffsetLine(((long) total << Integer.SIZE) / Math.max(1, steps));
  }

  int at(int index) {
    return (int) ((index * slope) >>> Integer.SIZE);
  }

  /** The range of what a file stores for these offsets. */
  ValueRange range(RowList offsets) {
    ValueRange range = new ValueRange();
    forEachBlock(offsets, (_, stored, count) -> range.widen(stored, 0, count));
    return range;
  }

  void write(RowList offsets, PackedField.Accessor field) {
    forEachBlock(offsets, field::write);
  }

  private interface BlockSink {
    void accept(int first, long[] stored, int count);
  }

  private void forEachBlock(RowList offsets, BlockSink sink) {
    long[] values = new long[Math.min(RowList.BLOCK_ROWS, offsets.size())];
    for (int first = 0; first < offsets.size(); first += values.length) {
      int count = Math.min(values.length, offsets.size() - first);
      offsets.read(0, first, count, values);
      for (int i = 0; i < count; i++) {
        values[i] -= at(first + i);
      }
      sink.accept(first, values, count);
    }
  }
}
