package org.accrete.core.table;

import java.util.Arrays;

/**
 * Leads from a hash to the few groups of a run that may have it. Groups are in order of their
 * hashes, which are uniform, so it interpolates twice: to a block of groups, and within that to a
 * bucket of about two. Safe for any thread.
 */
final class KeyDirectory {
  /** A block's last hash, the hash at which its buckets begin, and their {@link #factor}. */
  static final int FENCE_WORDS = 3;

  private static final int GROUPS_PER_BUCKET = 2;
  private static final int BLOCKS_PER_GUESS = 16;
  private static final int FRACTION_BITS = 12;
  private static final int WHOLE = 1 << FRACTION_BITS;

  private final long[] fences;
  private final int blocks;
  private final int buckets;
  private final int bucketsPerBlock;

  /**
   * For each of some equal steps of the hash, the block in which it begins, with a fraction for how
   * far in. They are few, so that they stay in the processor's cache.
   */
  private final long[] guesses;

  private final long guessFactor;

  /** The run must have a group. */
  KeyDirectory(PackedSeries stored, int groups, int blockBits) {
    fences = new long[(int) stored.size()];
    stored.read(0, fences.length, fences, 0);
    blocks = fences.length / FENCE_WORDS;
    buckets = bucketsFor(groups);
    bucketsPerBlock = bucketsFor(1 << blockBits);
    int steps = Math.min(Math.ceilDiv(blocks, BLOCKS_PER_GUESS), Integer.MAX_VALUE / WHOLE);
    guesses = new long[steps + 1];
    // The first and last blocks may reach far out, to hubs.
    long span = lastHash(Math.max(0, blocks - 2)) - fences[1];
    guessFactor = factor(span, steps * WHOLE);
    for (int step = 0, block = 0; step <= steps; step++) {
      long hash = fences[1] + Long.divideUnsigned(span, steps) * step;
      block = blockOf(hash, block);
      long first = block == 0 ? fences[1] : lastHash(block - 1);
      guesses[step] =
          (long) block * WHOLE
              + interpolate(hash, first, factor(lastHash(block) - first, WHOLE), WHOLE);
    }
  }

  static int bucketsFor(int groups) {
    return Math.ceilDiv(groups, GROUPS_PER_BUCKET);
  }

  /** What {@link #interpolate} needs to divide a span of hashes into so many equal steps. */
  static long factor(long span, int steps) {
    long step = Long.divideUnsigned(span, steps) + 1;
    return step == 0 ? 0 : Long.divideUnsigned(-1L, step);
  }

  /** The step that a hash is in. It never falls as the hash rises. */
  static int interpolate(long hash, long origin, long factor, int steps) {
    long offset = Long.compareUnsigned(hash, origin) < 0 ? 0 : hash - origin;
    long step = Math.unsignedMultiplyHigh(offset, factor);
    return Long.compareUnsigned(step, steps) < 0 ? (int) step : steps - 1;
  }

  long lastHash() {
    return lastHash(blocks - 1);
  }

  /** No group with this hash comes before the bucket, and none with a lesser one after it. */
  int bucketOf(long hash) {
    return bucketIn(blockOf(hash), hash);
  }

  void bucketsOf(long[] hashes, int from, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = guess(hashes[from + i]);
    }
    // A branch on a fence that is not in the cache would keep the misses from overlapping.
    for (int i = 0; i < count; i++) {
      int guess = out[i];
      long hash = hashes[from + i];
      int later = (int) ((lastHash(guess) - hash) >>> 63);
      int earlier = (int) ((hash - lastHash(Math.max(0, guess - 1))) >>> 63);
      out[i] = Math.max(0, Math.min(guess + later - earlier, blocks - 1));
    }
    for (int i = 0; i < count; i++) {
      out[i] = bucketIn(blockOf(hashes[from + i], out[i]), hashes[from + i]);
    }
  }

  private int bucketIn(int block, long hash) {
    int first = block * bucketsPerBlock;
    int at = block * FENCE_WORDS;
    return first
        + interpolate(
            hash, fences[at + 1], fences[at + 2], Math.min(bucketsPerBlock, buckets - first));
  }

  /** If so, groups with this hash may go on past its bucket. */
  boolean endsBlock(long hash) {
    return lastHash(blockOf(hash)) == hash;
  }

  /** The first block that reaches the hash, or else the last. */
  private int blockOf(long hash) {
    return blockOf(hash, guess(hash));
  }

  private int blockOf(long hash, int guess) {
    int block = guess;
    while (Long.compareUnsigned(lastHash(block), hash) < 0 && block < blocks - 1) {
      block++;
    }
    while (block > 0 && Long.compareUnsigned(lastHash(block - 1), hash) >= 0) {
      block--;
    }
    return block;
  }

  private int guess(long hash) {
    int place = interpolate(hash, fences[1], guessFactor, (guesses.length - 1) * WHOLE);
    long before = guesses[place >>> FRACTION_BITS];
    long rise = guesses[(place >>> FRACTION_BITS) + 1] - before;
    return (int) ((before + (rise * (place & (WHOLE - 1)) >>> FRACTION_BITS)) >>> FRACTION_BITS);
  }

  private long lastHash(int block) {
    return fences[block * FENCE_WORDS];
  }
}
