package org.accrete.core.table;

/**
 * Merges the sorted pieces of a batch by galloping. That beats sorting them where they take turns
 * in long stretches: when one run is far the largest, or each has many rows for a key.
 */
final class StretchMerger {
  /**
   * Sorting so many rows takes about as long as finding a stretch, apart from choosing its piece.
   */
  private static final int ROWS_PER_STRETCH = 4;

  /** So many stretches may be short before it gives up. */
  private static final int STRETCHES_ON_CREDIT = 8;

  private static final int MOST_PIECES = 32;

  private StretchMerger() {}

  /**
   * Lists the rows' numbers in order. Says false if the stretches were too short to go on.
   *
   * @param ends where each piece ends. None is empty
   */
  static boolean merge(RowOrder order, RowBatch rows, int[] ends, long[] merged) {
    if (ends.length > MOST_PIECES) {
      return false;
    }
    int[] next = new int[ends.length];
    System.arraycopy(ends, 0, next, 1, ends.length - 1);
    int cost = ROWS_PER_STRETCH + ends.length;
    for (int done = 0, spent = -STRETCHES_ON_CREDIT * cost;
        done < ends[ends.length - 1];
        spent += cost) {
      if (spent > done) {
        return false;
      }
      int least = -1;
      int second = -1;
      for (int piece = 0; piece < ends.length; piece++) {
        if (next[piece] == ends[piece]) {
          continue;
        }
        if (least < 0 || order.compare(0, rows, next[piece], rows, next[least]) < 0) {
          second = least;
          least = piece;
        } else if (second < 0 || order.compare(0, rows, next[piece], rows, next[second]) < 0) {
          second = piece;
        }
      }
      int end =
          second < 0 ? ends[least] : gallop(order, rows, next[least], ends[least], next[second]);
      for (int row = next[least]; row < end; row++) {
        merged[done++] = row;
      }
      next[least] = end;
    }
    return true;
  }

  /** The first row after {@code start} that is greater than the bound, or else {@code end}. */
  private static int gallop(RowOrder order, RowBatch rows, int start, int end, int bound) {
    int low = start;
    int step = ROWS_PER_STRETCH;
    while (low + step < end && order.compare(0, rows, low + step, rows, bound) <= 0) {
      low += step;
      step *= 2;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (low + step < end && order.compare(0, rows, low + step, rows, bound) <= 0) {
        low += step;
      }
    }
    return low + 1;
  }
}
