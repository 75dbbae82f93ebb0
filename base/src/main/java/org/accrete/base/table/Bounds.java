package org.accrete.base.table;

import org.accrete.base.columns.Packing;

/** The least and greatest of some values, until they need a whole word anyway. */
final class Bounds {
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  static Bounds upTo(long greatest) {
    Bounds range = new Bounds();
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
    return Packing.width(greatest - least);
  }

  Field field(long offset, int stride, int count) {
    return new Field(offset, stride, count, width() == Long.BYTES ? 0 : least, width());
  }
}
