package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.Rows;

/**
 * Hands out fact numbers in nearly rising order of rank, for any range of ranks.
 *
 * <p>It is a quicksort done lazily. Entries lie unsorted in buckets with disjoint ranges, and only
 * the best bucket is ever split, until it is small or all alike. So entries move in sequential
 * passes, and those that are never wanted soon are hardly moved at all. They move a vector at a
 * time, without a branch for each.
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
    /** A column each, so that entries are copied in and out as whole stretches. */
    final Rows ranks;

    final Rows facts;
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;

    Bucket(Memory memory) {
      ranks = new Rows(memory, 1);
      facts = new Rows(memory, 1);
    }

    int size() {
      return facts.size();
    }

    void truncate(int size) {
      ranks.truncate(size);
      facts.truncate(size);
    }

    /** Reads entries that may have been forgotten. */
    void read(int first, int count, long[][] columns) {
      int size = size();
      ranks.extend(first + count - size);
      facts.extend(first + count - size);
      ranks.read(0, first, count, columns[RANK]);
      facts.read(0, first, count, columns[FACT]);
      truncate(size);
    }

    void add(long[][] columns, int count) {
      long[] added = columns[RANK];
      ranks.append(new long[][] {added}, count);
      facts.append(new long[][] {columns[FACT]}, count);
      long low = least;
      long high = greatest;
      for (int i = 0; i < count; i++) {
        low = Math.min(low, added[i]);
        high = Math.max(high, added[i]);
      }
      least = low;
      greatest = high;
    }

    /** Forgets the entries, which can still be read until as many have been added again. */
    int reset() {
      int size = size();
      truncate(0);
      least = Long.MAX_VALUE;
      greatest = Long.MIN_VALUE;
      return size;
    }
  }

  private final Memory memory;

  /** From worst to best. Bucket i holds the ranks above {@code ceilings[i + 1]}, up to its own. */
  private final Bucket[] buckets = new Bucket[MAX_BUCKETS];

  private final long[] ceilings = new long[MAX_BUCKETS];

  /**
   * Entries that are on their way to a bucket. It grows to a vector only if the queue is used much.
   */
  private long[][] incoming = new long[2][0];

  private long[][] outgoing = new long[2][0];
  private int incomingCount;
  private final int vectorRows;
  private int best;
  private long size;

  BestFirstQueue(Memory memory, int vectorRows) {
    this.vectorRows = vectorRows;
    this.memory = memory;
    buckets[0] = new Bucket(memory);
    ceilings[0] = Long.MAX_VALUE;
  }

  /** Entries, stale ones too. */
  long size() {
    return size;
  }

  void add(long rank, int fact) {
    makeRoom();
    incoming[RANK][incomingCount] = rank;
    incoming[FACT][incomingCount++] = fact;
    size++;
  }

  void addAll(long[] ranks, int[] facts, int count) {
    for (int done = 0, some; done < count; done += some) {
      makeRoom();
      some = Math.min(count - done, incoming[RANK].length - incomingCount);
      System.arraycopy(ranks, done, incoming[RANK], incomingCount, some);
      long[] widened = incoming[FACT];
      for (int i = 0, at = incomingCount; i < some; i++) {
        widened[at + i] = facts[done + i];
      }
      incomingCount += some;
      size += some;
    }
  }

  private void makeRoom() {
    if (incomingCount == incoming[RANK].length) {
      settle();
      if (incoming[RANK].length < vectorRows) {
        incoming = new long[2][Math.min(vectorRows, 4 * incoming[RANK].length + SMALL_BUCKET)];
        outgoing = new long[2][incoming[RANK].length];
      }
    }
  }

  private void settle() {
    distribute(incomingCount, 0);
    incomingCount = 0;
  }

  /** Deals incoming entries out to the buckets from this one on. */
  private void distribute(int count, int first) {
    int left = count;
    for (int bucket = first; bucket < best && left > 0; bucket++) {
      int worse = moveOutAbove(ceilings[bucket + 1], left);
      buckets[bucket].add(outgoing, worse);
      left -= worse;
    }
    if (left > 0) {
      buckets[best].add(incoming, left);
    }
  }

  /** Makes the incoming entries with a higher rank outgoing, and says how many they are. */
  private int moveOutAbove(long pivot, int count) {
    long[] ranks = incoming[RANK];
    long[] facts = incoming[FACT];
    long[] worseRanks = outgoing[RANK];
    long[] worseFacts = outgoing[FACT];
    int worse = 0;
    for (int i = 0; i < count; i++) {
      long rank = ranks[i];
      long fact = facts[i];
      worseRanks[worse] = rank;
      worseFacts[worse] = fact;
      ranks[i - worse] = rank;
      facts[i - worse] = fact;
      worse += (int) SelectionVectors.isLess(pivot, rank);
    }
    return worse;
  }

  /** Empties the bucket into {@link #incoming}, and hands over the length of each piece. */
  private void drain(Bucket bucket, IntConsumer piece) {
    for (int first = 0, end = bucket.reset(), count; first < end; first += count) {
      count = Math.min(incoming[RANK].length, end - first);
      bucket.read(first, count, incoming);
      piece.accept(count);
    }
  }

  /** No entry has a lower rank. */
  long leastRank() {
    settle();
    dropEmptyBuckets();
    return buckets[best].least;
  }

  /**
   * Removes up to {@code limit} of the best entries, all from one bucket and none with a rank above
   * the horizon, and says how many. They are any of the best {@code among}, or so.
   */
  int take(int limit, int among, long horizon, long[] facts) {
    settle();
    dropEmptyBuckets();
    while (needsSplitting(buckets[best], among)) {
      split(sampledPivot(buckets[best].ranks));
    }
    while (buckets[best].least <= horizon && buckets[best].greatest > horizon) {
      split(horizon);
    }
    if (buckets[best].least > horizon) {
      return 0;
    }
    int count = Math.min(limit, buckets[best].size());
    int first = buckets[best].size() - count;
    buckets[best].facts.read(0, first, count, facts);
    buckets[best].truncate(first);
    if (first == 0) {
      buckets[best].reset();
    }
    size -= count;
    return count;
  }

  void removeStale(Staleness staleness) {
    settle();
    size = 0;
    for (int i = 0; i <= best; i++) {
      Bucket bucket = buckets[i];
      drain(bucket, count -> bucket.add(incoming, keepFresh(staleness, count)));
      size += bucket.size();
    }
  }

  private int keepFresh(Staleness staleness, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (!staleness.isStale((int) incoming[FACT][i], incoming[RANK][i])) {
        incoming[RANK][kept] = incoming[RANK][i];
        incoming[FACT][kept++] = incoming[FACT][i];
      }
    }
    return kept;
  }

  private static boolean needsSplitting(Bucket bucket, int limit) {
    return bucket.size() > Math.max(limit, SMALL_BUCKET) && bucket.least < bucket.greatest;
  }

  private void dropEmptyBuckets() {
    while (best > 0 && buckets[best].size() == 0) {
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
    drain(worse, count -> distribute(count, best - 1));
    dropEmptyBuckets();
  }

  /** Frees a bucket, which is needed when ever better ranks keep arriving. */
  private void joinSmallestNeighbours() {
    int worse = 0;
    for (int i = 1; i + 1 < best; i++) {
      worse = pairSize(i) < pairSize(worse) ? i : worse;
    }
    Bucket emptied = buckets[worse + 1];
    Bucket joined = buckets[worse];
    drain(emptied, count -> joined.add(incoming, count));
    System.arraycopy(buckets, worse + 2, buckets, worse + 1, best - worse - 1);
    System.arraycopy(ceilings, worse + 2, ceilings, worse + 1, best - worse - 1);
    buckets[best--] = emptied;
  }

  private int pairSize(int worse) {
    return buckets[worse].size() + buckets[worse + 1].size();
  }

  private static long sampledPivot(Rows ranks) {
    long[] sample = new long[7];
    for (int i = 0; i < sample.length; i++) {
      sample[i] = ranks.get((int) (ranks.size() * (2L * i + 1) / (2L * sample.length)), 0);
    }
    Arrays.sort(sample);
    return sample[2];
  }

  /** Frees the memory and leaves the queue empty. */
  @Override
  public void close() {
    for (int i = 0; i < MAX_BUCKETS && buckets[i] != null; i++) {
      buckets[i].reset();
      buckets[i].ranks.close();
      buckets[i].facts.close();
    }
    best = 0;
    size = 0;
    incomingCount = 0;
  }
}
