package org.accrete.core.table;

/** The least and the greatest of some signed numbers. */
final class ValueRange {
  long least = Long.MAX_VALUE;
  long greatest = Long.MIN_VALUE;

  static ValueRange of(long[] values, int count) {
    return new ValueRange().widen(values, 0, count);
  }

  ValueRange widen(long[] values, int from, int to) {
    long low = least;
    long high = greatest;
    for (int i = from; i < to; i++) {
      low = Math.min(low, values[i]);
      high = Math.max(high, values[i]);
    }
    return set(low, high);
  }

  ValueRange set(long low, long high) {
    least = low;
    greatest = high;
    return this;
  }

  ValueRange clear() {
    return set(Long.MAX_VALUE, Long.MIN_VALUE);
  }

  /** The greatest less the least, unsigned. */
  long span() {
    return greatest - least;
  }
}
