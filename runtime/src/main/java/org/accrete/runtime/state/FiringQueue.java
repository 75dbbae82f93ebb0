package org.accrete.runtime.state;

import java.util.function.LongUnaryOperator;
import org.accrete.core.memory.NativeArray;
import org.jspecify.annotations.Nullable;

/**
 * Which of a {@link BestValueStore}'s facts are pending, and when the others were fired.
 *
 * <p>A fact that improves while it is pending stays one pending fact, and only its latest value
 * fires. The two marks for unfired facts are later than any generation, so a rewind treats a firing
 * that was cut short like any other that must be done again. Facts whose rank is beyond the horizon
 * stay pending until it reaches them.
 */
public final class FiringQueue implements PendingFacts, AutoCloseable {
  private static final int PENDING = Integer.MAX_VALUE;
  private static final int FIRING = PENDING - 1;

  private final KeyedFacts facts;
  private final @Nullable LongUnaryOperator ranking;
  private final DirtyBitmap dirty;
  private final ScratchBuffers scratch;
  private final NativeArray stamps;
  private final BestFirstQueue queue;
  private int[] taken = new int[0];
  private int takenCount;
  private long pending;
  private long firing;

  /** No fact was fired later. After a restore it is unknown. */
  private int latest;

  private boolean byAge;
  private long denseArrivals;
  private long horizon = Long.MAX_VALUE;
  private long nearest = Long.MAX_VALUE;
  private long furthest = Long.MIN_VALUE;
  private long firedLately;
  private long supersededLately;

  /** With no ranking, facts fire in no particular order. */
  FiringQueue(
      KeyedFacts facts,
      @Nullable LongUnaryOperator ranking,
      DirtyBitmap dirty,
      ScratchBuffers scratch) {
    this.facts = facts;
    this.ranking = ranking;
    this.dirty = dirty;
    this.scratch = scratch;
    stamps = new NativeArray(scratch.memory);
    queue = new BestFirstQueue(scratch.memory);
  }

  /** Makes room for the facts that have just been added. */
  void reserve() {
    stamps.reserveInts(facts.numbers());
  }

  /** Overlaps the cache misses that the chosen facts would meet if they {@link #improved}. */
  void prefetch(int[] found, int[] chosen, int count) {
    stamps.prefetchInts(found, chosen, count);
  }

  /** The fact has a better value than this one, though perhaps of the same rank. */
  void superseded(int fact, long oldValue) {
    if (byAge) {
      improved(fact);
      return;
    }
    boolean wasPending = stamps.getInt(fact) == PENDING;
    long oldRank = rankOf(oldValue);
    supersededLately += !wasPending && oldRank <= horizon ? 1 : 0;
    if (!wasPending || oldRank != rank(fact)) {
      improved(fact);
    }
  }

  /**
   * From now on, the facts whose keys came first fire first. That is roughly the order in which
   * they depend on each other, so a correction catches up with the values that it overtakes.
   */
  public void orderByAge() {
    byAge = true;
    horizon = Long.MAX_VALUE;
  }

  /** From now on, only facts up to this rank are due. Says what happened since the last call. */
  public FrontierStats setHorizon(long newHorizon) {
    if (byAge) {
      return FrontierStats.BY_AGE;
    }
    horizon = newHorizon;
    long least = Math.min(nearest, pending == 0 ? Long.MAX_VALUE : queue.leastRank());
    FrontierStats frontier =
        new FrontierStats(
            least, furthest, firedLately, supersededLately, pending > 0 && !isDue(), false);
    nearest = Long.MAX_VALUE;
    furthest = Long.MIN_VALUE;
    firedLately = 0;
    supersededLately = 0;
    return frontier;
  }

  @Override
  public boolean isDue() {
    return pending > 0 && queue.leastRank() <= horizon;
  }

  /** The fact is new, or has a better rank. */
  void improved(int fact) {
    int stamp = stamps.getInt(fact);
    if (stamp != PENDING) {
      stamps.setInt(fact, PENDING);
      pending++;
      firing -= stamp == FIRING ? 1 : 0;
    } else if (ranking == null || byAge) {
      return;
    }
    queue.add(rank(fact), fact);
    if (!byAge && queue.size() > 4 * pending + scratch.vectorRows) {
      queue.removeStale(this::isStale);
    }
  }

  int get(int fact) {
    return stamps.getInt(fact);
  }

  /** Sets a stamp from a checkpoint. A {@link #rewind} must follow before anything fires. */
  void restore(int fact, int stamp) {
    stamps.setInt(fact, stamp);
    latest = PENDING;
  }

  @Override
  public long count() {
    return pending;
  }

  @Override
  public long priority() {
    return ranking == null ? -pending : queue.leastRank();
  }

  @Override
  public int take(int limit, long[][] columns) {
    if (taken.length < limit) {
      taken = new int[scratch.vectorRows];
    }
    takenCount = 0;
    while (takenCount == 0 && isDue()) {
      int entries = queue.take(limit, horizon, taken, scratch.values);
      facts.gather(facts.width() - 1, taken, entries, scratch.hashes);
      for (int i = 0; i < entries; i++) {
        if (!isStale(taken[i], scratch.values[i])) {
          stamps.setInt(taken[i], FIRING);
          taken[takenCount++] = taken[i];
          nearest = Math.min(nearest, scratch.values[i]);
          furthest = Math.max(furthest, scratch.values[i]);
        }
      }
    }
    pending -= takenCount;
    firing += takenCount;
    firedLately += takenCount;
    for (int column = 0; column < facts.width(); column++) {
      facts.gather(column, taken, takenCount, columns[column]);
    }
    return takenCount;
  }

  /** The number of a fact that was last taken. */
  public int taken(int at) {
    return taken[at];
  }

  /**
   * Leaves a fact out of the firing, and moves the last one taken into its place. It stays unfired
   * and uncounted until it improves, is {@linkplain #resume resumed} or meets a rewind.
   */
  public void defer(int at, long[][] columns) {
    taken[at] = taken[--takenCount];
    for (long[] column : columns) {
      column[at] = column[takenCount];
    }
  }

  /** Only between firings, when a fact that is marked as firing can only have been deferred. */
  public void resume(int fact) {
    if (stamps.getInt(fact) == FIRING) {
      improved(fact);
    }
  }

  @Override
  public void putBack() {
    for (int i = 0; i < takenCount; i++) {
      resume(taken[i]);
    }
    takenCount = 0;
  }

  @Override
  public void fired(int generation) {
    for (int i = 0; i < takenCount; i++) {
      if (stamps.getInt(taken[i]) == FIRING) {
        stamps.setInt(taken[i], generation);
        dirty.mark(taken[i]);
        firing--;
      }
    }
    latest = Math.max(latest, generation);
  }

  @Override
  public boolean rewindScansFacts(int point) {
    return latest > point || firing > 0;
  }

  /** Leaves the facts alone if none is concerned, since they may be on disk. */
  @Override
  public long rewind(int point, int ahead) {
    if (!rewindScansFacts(point)) {
      return 0;
    }
    latest = 0;
    firing = 0;
    queue.close();
    pending = 0;
    long again = 0;
    for (int fact = 0; fact < facts.numbers(); fact++) {
      int stamp = stamps.getInt(fact);
      if (stamp > point) {
        if (stamp != PENDING) {
          stamps.setInt(fact, PENDING);
          dirty.mark(fact);
          again++;
        }
        queue.add(rank(fact), fact);
        pending++;
      } else {
        latest = Math.max(latest, stamp);
      }
    }
    return again;
  }

  private long rank(int fact) {
    if (!byAge) {
      return rankOf(facts.value(fact));
    }
    // Facts are numbered as they come, except dense ones, which just queue behind the others.
    return facts.isDense(fact) ? facts.numbers() + denseArrivals++ : fact;
  }

  private long rankOf(long value) {
    return ranking == null ? 0 : ranking.applyAsLong(value);
  }

  /** Values only improve, so of a pending fact's entries by value exactly one has its rank. */
  private boolean isStale(int fact, long rank) {
    return byAge ? stamps.getInt(fact) != PENDING : rank(fact) != rank;
  }

  @Override
  public void close() {
    stamps.close();
    queue.close();
  }
}
