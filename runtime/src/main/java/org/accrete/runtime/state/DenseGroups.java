package org.accrete.runtime.state;

import java.util.Arrays;

/**
 * Remembers the numbers of groups whose columns all lie in small ranges, as snapshots and the bins
 * of a histogram do, with a slot for every combination (perfect hashing). It gives up for good once
 * there would be too many.
 */
final class DenseGroups {
  private static final int MOST_BITS = 14;

  private final long[] least;
  private final long[] greatest;
  private final int[] bits;
  private final long[] places;

  /** Each group's number plus one. It is empty until there are rows, and after giving up. */
  private int[] slots = {};

  private boolean hasGivenUp;

  /** For groups of so many columns. */
  DenseGroups(int width, int vectorRows) {
    least = new long[width];
    greatest = new long[width];
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
    bits = new int[width];
    places = new long[vectorRows];
  }

  /** Gives each row's group, or says false unless it knows them all. */
  boolean findAll(long[][] columns, int count, int[] found) {
    if (!hasGivenUp && count > 0 && (slots.length == 0 || !place(columns, count))) {
      widen(columns, count);
    }
    int unknown = hasGivenUp ? -1 : 0;
    for (int i = 0; !hasGivenUp && i < count; i++) {
      found[i] = slots[(int) places[i]] - 1;
      unknown |= found[i];
    }
    return unknown >= 0;
  }

  /** Takes the groups of the rows that it was last asked for. One that is absent is -1. */
  void remember(int[] found, int count) {
    for (int i = 0; !hasGivenUp && i < count; i++) {
      slots[(int) places[i]] = found[i] + 1;
    }
  }

  /** Says whether every row has a slot. */
  private boolean place(long[][] columns, int count) {
    Arrays.fill(places, 0, count, 0);
    long beyond = 0;
    for (int column = 0; column < bits.length; column++) {
      beyond |= append(columns[column], least[column], bits[column], count) >>> bits[column];
    }
    return beyond == 0;
  }

  /** Returns all the bits of the values' offsets. */
  private long append(long[] values, long origin, int shift, int count) {
    long all = 0;
    for (int i = 0; i < count; i++) {
      places[i] = places[i] << shift | (values[i] - origin);
      all |= values[i] - origin;
    }
    return all;
  }

  private void widen(long[][] columns, int count) {
    int total = 0;
    for (int column = 0; column < bits.length; column++) {
      for (int i = 0; i < count; i++) {
        least[column] = Math.min(least[column], columns[column][i]);
        greatest[column] = Math.max(greatest[column], columns[column][i]);
      }
      bits[column] = Long.SIZE - Long.numberOfLeadingZeros(greatest[column] - least[column]);
      total += bits[column];
    }
    hasGivenUp = total > MOST_BITS || !place(columns, count);
    slots = new int[hasGivenUp ? 0 : 1 << total];
  }
}
