package org.accrete.core.table;

import org.accrete.core.columns.SelectionVectors;

/**
 * Leads from a hash to the few groups of a run that may have it. Groups are in order of their
 * hashes, which are uniform, so it interpolates twice: to a block of groups, and within that to a
 * bucket of about two. Safe for any thread.
 */
final class KeyDirectory {
  /** A block's last hash, the hash at which its buckets begin, and their {@link #factor}. */
  static final int FENCE_WORDS = 3;

  private static final int GROUPS_PER_BUCKET = 2;

  private final long[] fences;
  private final int blocks;
  private final int buckets;
  private final int bucketsPerBlock;
  private final long blockFactor;

  /** The run must have a group. */
  KeyDirectory(Series stored, int groups, int blockBits) {
    fences = new long[(int) stored.size()];
    stored.read(0, fences.length, fences, 0);
    blocks = fences.length / FENCE_WORDS;
    buckets = bucketsFor(groups);
    bucketsPerBlock = bucketsFor(1 << blockBits);
    blockFactor = blocks < 3 ? 0 : factor(lastHash(blocks - 2) - lastHash(0), blocks - 2);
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
    int block = blockOf(hash);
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
    if (blocks == 1 || reaches(0, hash)) {
      return 0;
    }
    int guess = 1 + interpolate(hash, fences[0], blockFactor, blocks - 1);
    return reaches(guess, hash) && !reaches(guess - 1, hash) ? guess : search(hash);
  }

  private int search(long hash) {
    int low = 0;
    for (int left = blocks; left > 1; left -= left / 2) {
      long before = lastHash(low + left / 2 - 1);
      low +=
          (left / 2)
              & -(int) SelectionVectors.isLess(before ^ Long.MIN_VALUE, hash ^ Long.MIN_VALUE);
    }
    return low;
  }

  private boolean reaches(int block, long hash) {
    return Long.compareUnsigned(hash, lastHash(block)) <= 0;
  }

  private long lastHash(int block) {
    return fences[block * FENCE_WORDS];
  }
}
