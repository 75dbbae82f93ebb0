package org.accrete.core.table;

import org.accrete.core.columns.ColumnCodec;

/** The least and greatest of some values, until they need a whole word anyway. */
final class ValueRange {
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  static ValueRange upTo(long greatest) {
    ValueRange range = new ValueRange();
    range.least = 0;
    range.greatest = greatest;
    return range;
  }

  void widen(long[] values, int from, int count) {
    if (width() == Long.BYTES) {
      return;
    }
    long low = least;
    long high = greatest;
    for (int i = from; i < from + count; i++) {
      // These branches are almost never taken, which makes them quicker than min and max.
      if (values[i] < low) {
        low = values[i];
      }
      if (values[i] > high) {
        high = values[i];
      }
    }
    least = low;
    greatest = high;
  }

  /** The bytes that each value needs, less the base. */
  int width() {
    return ColumnCodec.width(greatest - least);
  }

  PackedField field(long offset, int stride, int count) {
    return new PackedField(offset, stride, count, width() == Long.BYTES ? 0 : least, width());
  }
}
