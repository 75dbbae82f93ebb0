package org.accrete.core.table;

import java.util.Arrays;

/** Writes what a {@link KeyDirectory} reads, from the hashes of a run's groups. */
final class KeyDirectoryWriter {
  private final SeriesWriter buckets;
  private final SeriesWriter fences;
  private final int blockGroups;
  private long[] hashes = new long[0];
  private long[] starts = new long[0];
  private int filled;
  private int groups;

  KeyDirectoryWriter(SeriesWriter buckets, SeriesWriter fences, int blockBits) {
    this.buckets = buckets;
    this.fences = fences;
    blockGroups = 1 << blockBits;
  }

  void add(long[] more, int count) {
    for (int done = 0, some; done < count; done += some) {
      some = Math.min(count - done, blockGroups - filled);
      if (filled + some > hashes.length) {
        hashes = Arrays.copyOf(hashes, 1 << KeyColumns.bitsFor(filled + some));
        starts = new long[KeyDirectory.bucketsFor(hashes.length) + 1];
      }
      System.arraycopy(more, done, hashes, filled, some);
      filled += some;
      if (filled == blockGroups) {
        endBlock();
      }
    }
  }

  void finish() {
    if (filled > 0) {
      endBlock();
    }
    buckets.add(groups);
  }

  /**
   * A partition also holds slices of hubs, whose hashes lie far outside its own range. So the range
   * that the buckets divide is judged from the middle half of the hashes.
   */
  private void endBlock() {
    long last = hashes[filled - 1];
    long lower = hashes[filled / 4];
    long upper = hashes[filled - 1 - filled / 4];
    long margin = ((upper - lower) >>> 1) + ((upper - lower) >>> 3);
    long origin = lower - unsignedMin(margin, lower - hashes[0]);
    int count = KeyDirectory.bucketsFor(filled);
    long factor = KeyDirectory.factor(upper + unsignedMin(margin, last - upper) - origin, count);
    fences.add(new long[] {last, origin, factor}, KeyDirectory.FENCE_WORDS);
    Arrays.fill(starts, 0);
    for (int i = 0; i < filled; i++) {
      starts[KeyDirectory.interpolate(hashes[i], origin, factor, count) + 1]++;
    }
    starts[0] = groups;
    for (int bucket = 1; bucket < count; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    buckets.add(starts, count);
    groups += filled;
    filled = 0;
  }

  private static long unsignedMin(long left, long right) {
    return Long.compareUnsigned(left, right) < 0 ? left : right;
  }
}
