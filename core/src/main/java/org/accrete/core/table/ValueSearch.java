package org.accrete.core.table;

import org.accrete.core.columns.Type;

/**
 * Narrows a batch of groups to the rows that have a value in the first column outside the key, by
 * which each group is ordered. All groups are halved in step, so that their reads are batched.
 */
final class ValueSearch {
  private final int[] lows;
  private final int[] highs;
  private final int[] open;
  private final int[] middles;
  private final long[] stored;

  ValueSearch(int capacity) {
    lows = new int[capacity];
    highs = new int[capacity];
    open = new int[capacity];
    middles = new int[capacity];
    stored = new long[capacity];
  }

  void narrow(TableFile run, GroupRanges ranges, long[] wanted, int count) {
    for (int i = 0; i < count; i++) {
      lows[i] = ranges.start(i);
      highs[i] = ranges.end(i);
    }
    skip(run, wanted, count, false);
    for (int i = 0; i < count; i++) {
      highs[i] = ranges.end(i);
      ranges.narrow(i, lows[i], highs[i]);
    }
    skip(run, wanted, count, true);
    for (int i = 0; i < count; i++) {
      ranges.narrow(i, ranges.start(i), lows[i]);
    }
  }

  /**
   * Moves each low past the lesser values, or past the equal ones. There is seldom more than one of
   * those, so that search first tries the second row.
   */
  private void skip(TableFile run, long[] wanted, int count, boolean equalOnes) {
    int column = run.schema().values().getFirst();
    Type type = run.types().get(column);
    int skipped = equalOnes ? 0 : -1;
    int left = listOpen(count, equalOnes ? 1 : Integer.MAX_VALUE);
    for (; left > 0; left = listOpen(count, Integer.MAX_VALUE)) {
      run.gather(column, middles, left, stored);
      for (int i = 0; i < left; i++) {
        if (RowOrder.compare(type, stored[i], wanted[open[i]], run.symbols()) <= skipped) {
          lows[open[i]] = middles[i] + 1;
        } else {
          highs[open[i]] = middles[i];
        }
      }
    }
  }

  private int listOpen(int count, int longestStep) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      open[listed] = i;
      middles[listed] = lows[i] + Math.min(longestStep, (highs[i] - lows[i]) / 2);
      listed += (lows[i] - highs[i]) >>> 31;
    }
    return listed;
  }
}
