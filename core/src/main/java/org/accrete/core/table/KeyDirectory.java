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

  /** So few stay in the processor's cache, and a guess is seldom more than one block short. */
  private static final int GUESSES_PER_BLOCK = 2;

  private final long[] fences;
  private final int blocks;
  private final int buckets;
  private final int bucketsPerBlock;

  /** For each of some equal steps of the hash, the first block that ends in it or later. */
  private final int[] guesses;

  private final long guessFactor;

  /** The run must have a group. */
  KeyDirectory(PackedSeries stored, int groups, int blockBits) {
    fences = new long[(int) stored.size()];
    stored.read(0, fences.length, fences, 0);
    blocks = fences.length / FENCE_WORDS;
    buckets = bucketsFor(groups);
    bucketsPerBlock = bucketsFor(1 << blockBits);
    guesses = new int[blocks * GUESSES_PER_BLOCK];
    // The first and last blocks may reach far out, to hubs.
    guessFactor = factor(lastHash(Math.max(0, blocks - 2)) - fences[1], guesses.length - 1);
    for (int block = 0, step = 0; block < blocks; block++) {
      int end = block == blocks - 1 ? guesses.length : stepOf(lastHash(block)) + 1;
      Arrays.fill(guesses, step, end, block);
      step = end;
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
    return bucketIn(blockFrom(guesses[stepOf(hash)], hash), hash);
  }

  /** Replaces each hash by how far into its bucket it lies, as a fraction of 2^64. */
  void bucketsOf(long[] hashes, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = guesses[stepOf(hashes[i])];
    }
    for (int i = 0; i < count; i++) {
      out[i] = blockFrom(out[i], hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      int at = out[i] * FENCE_WORDS;
      out[i] = bucketIn(out[i], hashes[i]);
      hashes[i] = (hashes[i] - fences[at + 1]) * fences[at + 2];
    }
  }

  private int bucketIn(int block, long hash) {
    int first = block * bucketsPerBlock;
    int at = block * FENCE_WORDS;
    return first
        + interpolate(
            hash, fences[at + 1], fences[at + 2], Math.min(bucketsPerBlock, buckets - first));
  }

  /** The first block that reaches the hash, or else the last. The first step takes no branch. */
  private int blockFrom(int guess, long hash) {
    int block = guess + isShort(guess, hash);
    while (isShort(block, hash) > 0) {
      block++;
    }
    return block;
  }

  private int isShort(int block, long hash) {
    return (Long.compareUnsigned(lastHash(block), hash) & (block + 1 - blocks)) >>> 31;
  }

  private int stepOf(long hash) {
    return interpolate(hash, fences[1], guessFactor, guesses.length);
  }

  private long lastHash(int block) {
    return fences[block * FENCE_WORDS];
  }
}
