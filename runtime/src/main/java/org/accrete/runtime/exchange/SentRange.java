package org.accrete.runtime.exchange;

/**
 * Consecutive values that have all been sent. A large table's column often has only a few of those,
 * such as the numbers of snapshots. Whole vectors can then be dropped with no lookup.
 */
final class SentRange {
  private boolean isEmpty = true;
  private long first;
  private long last;

  boolean containsAll(long[] values, int count) {
    if (isEmpty || values[0] < first || values[0] > last) {
      return false;
    }
    long signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= (values[i] - first) | (last - values[i]);
    }
    return signs >= 0;
  }

  /** The values have been sent. It keeps only those that adjoin the range when their turn comes. */
  void extend(long[] values, int count) {
    if (isEmpty && count > 0) {
      isEmpty = false;
      first = values[0];
      last = values[0];
    }
    for (int i = 0; i < count; i++) {
      if (values[i] == last + 1 && values[i] > last) {
        last++;
      } else if (values[i] == first - 1 && values[i] < first) {
        first--;
      }
    }
  }
}
