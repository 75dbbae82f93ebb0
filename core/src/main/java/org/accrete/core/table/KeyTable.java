package org.accrete.core.table;

import java.util.Optional;
import java.util.function.LongFunction;
import org.accrete.core.columns.Hashing;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.NativeAccess;
import org.accrete.core.memory.RowList;

/**
 * A hash table in memory that finds a key's group with one cache miss, where a run's own directory
 * takes two. The run's hashes must identify its keys.
 *
 * <p>A bucket is one cache line, for one of many equal steps of the hash. The groups are in order
 * of their hashes, so it needs only its first group's number, and 48 bits of each hash:
 *
 * <pre>
 * ten tags, the lowest 16 bits | the first group, and an overflow bit | ten times the next 32 bits
 * </pre>
 *
 * <p>Invariant: no step is as long as 2^48, so those bits tell all the hashes of a bucket apart.
 * About three keys in 100 overflow their buckets, and must be sought in the run.
 */
final class KeyTable implements ProbeCache.Copy {
  /** The run may have the key or not. */
  static final int UNKNOWN = TableFile.ABSENT - 1;

  /** A smaller run stays in the processor's cache. */
  private static final int FEWEST_KEYS = 4096;

  private static final int BUCKET_BYTES = 64;
  private static final int CAPACITY = 10;
  private static final int KEYS_PER_BUCKET = 7;
  private static final int FIRST_GROUP = CAPACITY * Short.BYTES;
  private static final int RESTS = FIRST_GROUP + Integer.BYTES;
  private static final int OVERFLOW = Integer.MIN_VALUE;

  /** Half of what the invariant allows, since the steps are rounded. */
  private static final long LONGEST_STEP = 1L << 47;

  /** Slices of hubs lie far outside a partition's range, so the steps leave out this share. */
  private static final int OUTLIER_DIVISOR = 512;

  private static final long LOWEST_BITS = 0x0001_0001_0001_0001L;
  private static final long HIGHEST_BITS = LOWEST_BITS << (Short.SIZE - 1);

  private final PackedSeries keys;
  private final MemoryBlock block;
  private final long address;
  private final long origin;
  private final long factor;

  /** The number of the bucket for all hashes outside the steps. It holds none, and overflows. */
  private final int outside;

  private int filled;
  private int lastBucket = -1;
  private int lastPlace;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private int touched;

  private KeyTable(PackedSeries keys, long origin, long span, int steps, MemoryBlock block) {
    this.keys = keys;
    this.origin = origin;
    this.block = block;
    address = block.unverified().address();
    factor = KeyDirectory.factor(span, steps);
    outside = steps;
    NativeAccess.putInt(addressOf(outside) + FIRST_GROUP, OVERFLOW);
  }

  /** An empty table, if the hashes lie closely enough and there is zeroed room for it. */
  static Optional<KeyTable> begin(PackedSeries keys, LongFunction<Optional<MemoryBlock>> room) {
    if (keys.size() < FEWEST_KEYS) {
      return Optional.empty();
    }
    long outliers = keys.size() / OUTLIER_DIVISOR;
    long origin = Hashing.ofOne(keys.get(outliers));
    long span = Hashing.ofOne(keys.get(keys.size() - 1 - outliers)) - origin;
    int steps = (int) Math.ceilDiv(keys.size(), KEYS_PER_BUCKET);
    return Long.compareUnsigned(Long.divideUnsigned(span, steps), LONGEST_STEP) > 0
        ? Optional.empty()
        : room.apply((steps + 1L) * BUCKET_BYTES)
            .map(block -> new KeyTable(keys, origin, span, steps, block));
  }

  @Override
  public MemoryBlock block() {
    return block;
  }

  @Override
  public boolean extend(long more) {
    int size = (int) keys.size();
    int end = (int) Math.min(size, filled + more);
    if (filled < end) {
      long[] hashes = new long[RowList.BLOCK_ROWS];
      int[] buckets = new int[hashes.length];
      for (int count; filled < end; filled += count) {
        count = Math.min(hashes.length, size - filled);
        keys.read(filled, count, hashes, 0);
        Hashing.hashEach(hashes, 0, count);
        findBuckets(hashes, 0, count, buckets);
        add(hashes, buckets, count);
      }
    }
    return filled == size;
  }

  private void add(long[] hashes, int[] buckets, int count) {
    int bucket = lastBucket;
    int place = lastPlace;
    for (int i = 0, group = filled; i < count; i++, group++) {
      place = (place + 1) & (((buckets[i] ^ bucket) - 1) >> 31);
      bucket = buckets[i];
      long at = addressOf(bucket);
      if (place < CAPACITY && bucket != outside) {
        NativeAccess.putShort(at + (long) place * Short.BYTES, (short) hashes[i]);
        NativeAccess.putInt(at + RESTS + (long) place * Integer.BYTES, restOf(hashes[i]));
        NativeAccess.putInt(at + FIRST_GROUP, group - place);
      } else {
        NativeAccess.putInt(at + FIRST_GROUP, (group - place) | OVERFLOW);
      }
    }
    lastBucket = bucket;
    lastPlace = place;
  }

  /** Gives each hash's group, {@link TableFile#ABSENT} or {@link #UNKNOWN}. */
  void find(long[] hashes, int from, int to, int[] groups) {
    findBuckets(hashes, from, to, groups);
    touched = touch(groups, from, to);
    match(hashes, from, to, groups);
  }

  private void findBuckets(long[] hashes, int from, int to, int[] buckets) {
    for (int i = from; i < to; i++) {
      long step = Math.unsignedMultiplyHigh(hashes[i] - origin, factor);
      boolean isInside =
          Long.compareUnsigned(hashes[i], origin) >= 0 && Long.compareUnsigned(step, outside) < 0;
      buckets[i] = isInside ? (int) step : outside;
    }
  }

  private int touch(int[] buckets, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += NativeAccess.getInt(addressOf(buckets[i]));
    }
    return sum;
  }

  /** Replaces buckets by groups, without a branch. Only the first tag that is equal is tried. */
  private void match(long[] hashes, int from, int to, int[] groups) {
    for (int i = from; i < to; i++) {
      long at = addressOf(groups[i]);
      long hash = hashes[i];
      long tags = (hash & 0xFFFF) * LOWEST_BITS;
      int first = firstZeroTag(NativeAccess.getLong(at) ^ tags);
      int second = firstZeroTag(NativeAccess.getLong(at + Long.BYTES) ^ tags);
      long last = NativeAccess.getLong(at + 2 * Long.BYTES);
      int place = first + (-(first >> 2) & (second + (-(second >> 2) & firstZeroTag(last ^ tags))));
      int hasTag = (place - CAPACITY) >> 31;
      int rest = NativeAccess.getInt(at + RESTS + (long) (place & hasTag) * Integer.BYTES);
      int difference = rest ^ restOf(hash);
      // A free place is all zeros, so such a hash proves nothing.
      int bits = rest | (int) tags;
      int isFound = hasTag & ((~(difference | -difference) & (bits | -bits)) >> 31);
      int firstGroup = (int) (last >>> Integer.SIZE);
      int otherwise = TableFile.ABSENT + (hasTag | (firstGroup >> 31));
      groups[i] = (((firstGroup & ~OVERFLOW) + place) & isFound) | (otherwise & ~isFound);
    }
  }

  /** Which of a word's four tags is the first that is zero, or else 4. */
  private static int firstZeroTag(long word) {
    return Long.numberOfTrailingZeros((word - LOWEST_BITS) & ~word & HIGHEST_BITS) >> 4;
  }

  private static int restOf(long hash) {
    return (int) (hash >>> Short.SIZE);
  }

  private long addressOf(int bucket) {
    return address + (long) bucket * BUCKET_BYTES;
  }
}
