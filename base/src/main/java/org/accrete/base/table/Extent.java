package org.accrete.base.table;

import org.accrete.base.columns.Packing;

/** The least and greatest of some values, until they need a whole word anyway. */
final class Extent {
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  static Extent upTo(long greatest) {
    Extent extent = new Extent();
    extent.least = 0;
    extent.greatest = greatest;
    return extent;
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
    return Packing.width(greatest - least);
  }

  Field field(long offset, int stride, int count) {
    return new Field(offset, stride, count, width() == Long.BYTES ? 0 : least, width());
  }
}
