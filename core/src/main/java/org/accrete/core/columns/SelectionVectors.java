package org.accrete.core.columns;

import java.util.Arrays;

/** Picks rows out of columns without a branch for each, which would be mispredicted. */
public final class SelectionVectors {
  private SelectionVectors() {}

  /** Lists the places of the values that are not zero, and says how many there are. */
  public static int nonZero(long[] values, int count, int[] chosen) {
    int size = 0;
    for (int i = 0; i < count; i++) {
      chosen[size] = i;
      size += (int) ((values[i] | -values[i]) >>> 63);
    }
    return size;
  }

  /**
   * Lists places in order of their keys, which are less than {@code ends.length}, and says in
   * {@code ends} where each key's places end.
   */
  public static void sort(int[] keys, int count, int[] order, int[] ends) {
    findStarts(keys, count, ends);
    scatter(keys, count, order, ends);
  }

  /** The inverse of {@link #sort}: replaces each key by its place in their order. */
  public static void rank(int[] keys, int count, int[] ends) {
    findStarts(keys, count, ends);
    for (int i = 0; i < count; i++) {
      keys[i] = ends[keys[i]]++;
    }
  }

  /** Copies each value to the place that {@link #rank} gave it. */
  public static void place(long[] from, int[] ranks, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[ranks[i]] = from[i];
    }
  }

  private static void findStarts(int[] keys, int count, int[] starts) {
    Arrays.fill(starts, 0);
    tally(keys, count, starts);
    for (int key = 0, start = 0; key < starts.length; key++) {
      int places = starts[key];
      starts[key] = start;
      start += places;
    }
  }

  private static void tally(int[] keys, int count, int[] tallies) {
    for (int i = 0; i < count; i++) {
      tallies[keys[i]]++;
    }
  }

  private static void scatter(int[] keys, int count, int[] order, int[] next) {
    for (int i = 0; i < count; i++) {
      order[next[keys[i]]++] = i;
    }
  }

  /** Copies the chosen values. Copying a column onto itself needs the choice to be rising. */
  public static void gather(long[] from, int[] chosen, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = from[chosen[i]];
    }
  }

  /** As {@link #gather(long[], int[], int, long[])}, for each column of {@code to}. */
  public static void gather(long[][] from, int[] chosen, int count, long[][] to) {
    for (int column = 0; column < to.length; column++) {
      gather(from[column], chosen, count, to[column]);
    }
  }

  /** Makes {@code differences} non-zero wherever the two columns differ. */
  public static void addDifferences(long[] left, long[] right, int count, long[] differences) {
    for (int i = 0; i < count; i++) {
      differences[i] |= left[i] ^ right[i];
    }
  }

  /** Makes {@code differences[i]} non-zero if {@code values[at + i]} is not the one before it. */
  public static void addChanges(
      long previous, long[] values, int at, int count, long[] differences) {
    differences[0] |= values[at] ^ previous;
    for (int i = 1; i < count; i++) {
      differences[i] |= values[at + i] ^ values[at + i - 1];
    }
  }

  /** Closes up the chosen of the values from {@code at} on. The choice must be rising. */
  public static void compact(long[] values, int at, int[] chosen, int count) {
    for (int i = 0; i < count; i++) {
      values[at + i] = values[at + chosen[i]];
    }
  }

  /** 1 if {@code left < right}, and otherwise 0. */
  public static long isLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }
}
