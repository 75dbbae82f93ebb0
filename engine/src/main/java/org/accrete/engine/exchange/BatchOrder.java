package org.accrete.engine.exchange;

import java.util.Arrays;

/** A trial of sorted batches, whose first column travels as differences. */
final class BatchOrder {
  static final boolean ON = Boolean.getBoolean("accrete.trial.sorted");

  private final int[] digits;
  private final int[] sorted;
  private final int[] starts;

  BatchOrder(int vectorRows) {
    digits = new int[vectorRows];
    sorted = new int[vectorRows];
    starts = new int[2 * vectorRows + 2];
  }

  /** One counting pass on the leading bits, then insertion, which has little left to do. */
  void sort(long[] values, int[] chosen, int count) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[chosen[i]]);
      greatest = Math.max(greatest, values[chosen[i]]);
    }
    int buckets = 2 * Integer.highestOneBit(count);
    int shift =
        Math.max(
            0,
            Long.numberOfLeadingZeros(buckets - 1) - Long.numberOfLeadingZeros(greatest - least));
    Arrays.fill(starts, 0, buckets + 1, 0);
    for (int i = 0; i < count; i++) {
      digits[i] = (int) ((values[chosen[i]] - least) >>> shift);
      starts[digits[i] + 1]++;
    }
    for (int bucket = 1; bucket < buckets; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    for (int i = 0; i < count; i++) {
      sorted[starts[digits[i]]++] = chosen[i];
    }
    for (int i = 0; i < count; i++) {
      int at = i;
      for (; at > 0 && values[chosen[at - 1]] > values[sorted[i]]; at--) {
        chosen[at] = chosen[at - 1];
      }
      chosen[at] = sorted[i];
    }
  }
}
