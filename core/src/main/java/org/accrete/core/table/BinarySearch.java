package org.accrete.core.table;

import java.util.function.IntPredicate;

/** A binary search over numbers. */
public final class BinarySearch {
  private BinarySearch() {}

  /** The first number that passes a test which all later ones pass too, or else {@code end}. */
  public static int first(int start, int end, IntPredicate test) {
    int low = start;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
