package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.Rows;

/**
 * Hands out fact numbers in nearly rising order of rank, for any range of ranks.
 *
 * <p>It is a quicksort done lazily. Entries lie unsorted in buckets with disjoint ranges, and only
 * the best bucket is ever split, until it is small or all alike. So entries move in sequential
 * passes, and those that are never wanted soon are hardly moved at all.
 */
final class BestFirstQueue implements AutoCloseable {
  /** A bucket this small is not worth ordering. */
  private static final int SMALL_BUCKET = 32;

  private static final int MAX_BUCKETS = 64;
  private static final int RANK = 0;
  private static final int FACT = 1;

  /** Says whether an entry has been overtaken by a better one for the same fact. */
  interface Staleness {
    boolean isStale(int fact, long rank);
  }

  private static final class Bucket {
    final Rows entries;
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;

    Bucket(Memory memory) {
      entries = new Rows(memory, 2);
    }

    void add(long rank, long fact) {
      int row = entries.extend(1);
      entries.set(row, RANK, rank);
      entries.set(row, FACT, fact);
      least = Math.min(least, rank);
      greatest = Math.max(greatest, rank);
    }

    /** Forgets the entries, which can still be read until as many have been added again. */
    int reset() {
      int size = entries.size();
      entries.truncate(0);
      least = Long.MAX_VALUE;
      greatest = Long.MIN_VALUE;
      return size;
    }
  }

  private final Memory memory;

  /** From worst to best. Bucket i holds the ranks above {@code ceilings[i + 1]}, up to its own. */
  private final Bucket[] buckets = new Bucket[MAX_BUCKETS];

  private final long[] ceilings = new long[MAX_BUCKETS];
  private int best;
  private long size;

  BestFirstQueue(Memory memory) {
    this.memory = memory;
    buckets[0] = new Bucket(memory);
    ceilings[0] = Long.MAX_VALUE;
  }

  /** Entries, stale ones too. */
  long size() {
    return size;
  }

  void add(long rank, int fact) {
    int bucket = 0;
    for (int i = 1; i <= best; i++) {
      bucket += rank <= ceilings[i] ? 1 : 0;
    }
    buckets[bucket].add(rank, fact);
    size++;
  }

  /** No entry has a lower rank. */
  long leastRank() {
    dropEmptyBuckets();
    return buckets[best].least;
  }

  /**
   * Removes up to {@code limit} of the best entries, all from one bucket and none with a rank above
   * the horizon, and says how many.
   */
  int take(int limit, long horizon, int[] facts, long[] ranks) {
    dropEmptyBuckets();
    while (needsSplitting(buckets[best], limit)) {
      split(sampledPivot(buckets[best].entries));
    }
    while (buckets[best].least <= horizon && buckets[best].greatest > horizon) {
      split(horizon);
    }
    if (buckets[best].least > horizon) {
      return 0;
    }
    Rows entries = buckets[best].entries;
    int count = Math.min(limit, entries.size());
    int first = entries.size() - count;
    for (int i = 0; i < count; i++) {
      ranks[i] = entries.get(first + i, RANK);
      facts[i] = (int) entries.get(first + i, FACT);
    }
    entries.truncate(first);
    if (first == 0) {
      buckets[best].reset();
    }
    size -= count;
    return count;
  }

  void removeStale(Staleness staleness) {
    size = 0;
    for (int i = 0; i <= best; i++) {
      Bucket bucket = buckets[i];
      for (int row = 0, end = bucket.reset(); row < end; row++) {
        long rank = bucket.entries.get(row, RANK);
        long fact = bucket.entries.get(row, FACT);
        if (!staleness.isStale((int) fact, rank)) {
          bucket.add(rank, fact);
          size++;
        }
      }
    }
  }

  private static boolean needsSplitting(Bucket bucket, int limit) {
    return bucket.entries.size() > Math.max(limit, SMALL_BUCKET) && bucket.least < bucket.greatest;
  }

  private void dropEmptyBuckets() {
    while (best > 0 && buckets[best].entries.size() == 0) {
      buckets[best--].reset();
    }
  }

  /** Moves the better part of the best bucket into a new one. */
  private void split(long wanted) {
    if (best + 1 == MAX_BUCKETS) {
      joinSmallestNeighbours();
    }
    Bucket worse = buckets[best];
    long pivot = Math.clamp(wanted, worse.least, worse.greatest - 1);
    if (buckets[++best] == null) {
      buckets[best] = new Bucket(memory);
    }
    ceilings[best] = pivot;
    Bucket better = buckets[best];
    for (int row = 0, end = worse.reset(); row < end; row++) {
      long rank = worse.entries.get(row, RANK);
      (rank <= pivot ? better : worse).add(rank, worse.entries.get(row, FACT));
    }
    dropEmptyBuckets();
  }

  /** Frees a bucket, which is needed when ever better ranks keep arriving. */
  private void joinSmallestNeighbours() {
    int worse = 0;
    for (int i = 1; i + 1 < best; i++) {
      worse = pairSize(i) < pairSize(worse) ? i : worse;
    }
    Bucket emptied = buckets[worse + 1];
    for (int row = 0, end = emptied.reset(); row < end; row++) {
      buckets[worse].add(emptied.entries.get(row, RANK), emptied.entries.get(row, FACT));
    }
    System.arraycopy(buckets, worse + 2, buckets, worse + 1, best - worse - 1);
    System.arraycopy(ceilings, worse + 2, ceilings, worse + 1, best - worse - 1);
    buckets[best--] = emptied;
  }

  private int pairSize(int worse) {
    return buckets[worse].entries.size() + buckets[worse + 1].entries.size();
  }

  private static long sampledPivot(Rows entries) {
    long[] sample = new long[7];
    for (int i = 0; i < sample.length; i++) {
      sample[i] = entries.get((int) (entries.size() * (2L * i + 1) / (2L * sample.length)), RANK);
    }
    Arrays.sort(sample);
    return sample[2];
  }

  /** Frees the memory and leaves the queue empty. */
  @Override
  public void close() {
    for (int i = 0; i < MAX_BUCKETS && buckets[i] != null; i++) {
      buckets[i].reset();
      buckets[i].entries.close();
    }
    best = 0;
    size = 0;
  }
}
