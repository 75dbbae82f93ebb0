package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.RowList;
import org.jspecify.annotations.Nullable;

/**
 * Which of a {@link BestValueStore}'s facts are pending, and when the others were fired.
 *
 * <p>A fact that improves while it is pending stays one pending fact, and only its latest value
 * fires. The marks for unfired facts are later than any generation, so a rewind treats a firing
 * that was cut short like any other that must be done again. Facts whose rank is beyond the horizon
 * stay pending until it reaches them.
 *
 * <p>After a loss, most fired facts have consequences that only the restored partitions lack. A
 * rewind marks those facts, and a <em>sweep</em> fires them again for those partitions alone. It
 * goes in the order in which they lie, so it reads an index sequentially and waits for no message.
 * Invariant: every partition that was never restored has all consequences of a marked fact. That
 * stays true in any later epoch, so the mark is saved with the stamp, and stays until the value
 * improves.
 */
public final class FiringQueue implements PendingFacts, AutoCloseable {
  private static final int PENDING = Integer.MAX_VALUE;
  private static final int FIRING = PENDING - 1;

  /** A bit of the stamp: only restored partitions can lack the fact's consequences. */
  private static final int FOR_RESTORED = Integer.MIN_VALUE;

  private static final int TO_SWEEP = PENDING | FOR_RESTORED;

  /**
   * After so many vectors of new facts among which no value improved, the first values seem final.
   */
  private static final int VECTORS_WITHOUT_WASTE = 32;

  private static final int UNORDERED_VECTORS = 16;

  /** A stamp at a random address costs as much as so many in a row. */
  private static final int PLACES_PER_LOOKUP = 4;

  private final KeyedFacts facts;
  private final @Nullable LongUnaryOperator ranking;
  private final ScratchBuffers scratch;
  private final BestFirstQueue queue;
  private final RecentFirings recent;

  /** Facts that were marked for the sweep, and that it need not search for. */
  private final FactStack listedToSweep;

  private int[] taken = new int[0];
  private int takenCount;
  private long pending;
  private long firing;
  private long toSweep;
  private int sweptPlaces;
  private boolean takenBySweep;
  private int firstColumn;

  /** No fact was fired later. After a restore it is unknown. */
  private int latest;

  /** If positive, a rewind has gone through so many places, and only their facts are counted. */
  private int rewoundPlaces;

  private long undone;
  private boolean byAge;

  private long horizon = Long.MAX_VALUE;
  private long nearest = Long.MAX_VALUE;
  private long furthest = Long.MIN_VALUE;
  private long firedLately;
  private long supersededLately;
  private long wastedLately;
  private long queuedSinceSuperseded;

  /** With no ranking, facts fire in no particular order. */
  FiringQueue(KeyedFacts facts, @Nullable LongUnaryOperator ranking, ScratchBuffers scratch) {

    this.facts = facts;
    this.ranking = ranking;
    this.scratch = scratch;
    queue = new BestFirstQueue(scratch.memory, scratch.vectorRows);
    recent = new RecentFirings(scratch.memory, scratch.vectorRows);
    listedToSweep = new FactStack(scratch.memory);
  }

  /** Gives a new fact its value, or one that is counted a higher count. */
  void improve(int fact, long value) {
    enqueue(fact, facts.replace(fact, value, PENDING), rankOf(value));
  }

  /** Gives new facts their values: those that the scratch's first choices pick from its rows. */
  void addChosen(long[] values, int count) {
    int[] added = scratch.addedFacts;
    long[] ranks = scratch.values;
    for (int i = 0; i < count; i++) {
      added[i] = scratch.rows[scratch.chosen[i]];
    }
    SelectionVectors.gather(values, scratch.chosen, count, ranks);
    facts.replaceEach(added, ranks, count, PENDING);
    replaceByRanks(added, ranks, count);
    queue.addAll(ranks, added, count);
    pending += count;
    queuedSinceSuperseded += count;
    dropStaleEntries();
  }

  private void replaceByRanks(int[] added, long[] values, int count) {
    if (byAge) {
      for (int i = 0; i < count; i++) {
        values[i] = facts.age(added[i]);
      }
    } else if (ranking == null) {
      Arrays.fill(values, 0, count, 0);
    } else {
      for (int i = 0; i < count; i++) {
        values[i] = ranking.applyAsLong(values[i]);
      }
    }
  }

  /** Gives the fact a better value than its old one, though perhaps of the same rank. */
  void supersede(int fact, long oldValue, long value) {
    int stamp = facts.replace(fact, value, PENDING);
    long oldRank = rankOf(oldValue);
    long rank = rankOf(value);
    queuedSinceSuperseded = 0;
    supersededLately += stamp != PENDING && oldRank <= horizon ? 1 : 0;
    wastedLately += stamp != PENDING ? 1 : 0;
    if (stamp != PENDING || oldRank != rank) {
      enqueue(fact, stamp, rank);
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
            least,
            furthest,
            firedLately,
            supersededLately,
            wastedLately,
            pending > 0 && !isDue(),
            false);
    nearest = Long.MAX_VALUE;
    furthest = Long.MIN_VALUE;
    firedLately = 0;
    supersededLately = 0;
    wastedLately = 0;
    return frontier;
  }

  @Override
  public boolean isDue() {
    return toSweep > 0 || (pending > 0 && queue.leastRank() <= horizon);
  }

  /** Whether no value has improved for long, as in a forest, so that order saves no firing. */
  public boolean wastesNothing() {
    return queuedSinceSuperseded > (long) VECTORS_WITHOUT_WASTE * scratch.vectorRows;
  }

  /** The fact is new, or has a better rank. */
  void improved(int fact) {
    int stamp = facts.stamp(fact);
    facts.setStamp(fact, PENDING);
    enqueue(fact, stamp, rank(fact));
  }

  /** The fact had this stamp, and is now marked as pending. */
  private void enqueue(int fact, int stamp, long rank) {
    if (stamp != PENDING) {
      pending++;
      queuedSinceSuperseded++;
      firing -= isFiring(stamp) ? 1 : 0;
      toSweep -= stamp == TO_SWEEP ? 1 : 0;
    } else if (ranking == null || byAge) {
      return;
    }
    queue.add(byAge ? facts.age(fact) : rank, fact);
    dropStaleEntries();
  }

  private void dropStaleEntries() {
    if (!byAge && queue.size() > 4 * pending + scratch.vectorRows) {
      queue.removeStale(this::isStale);
    }
  }

  /** Stamps as checkpoints hold them. The marks become small negative numbers, which pack well. */
  void save(int[] some, int count, long[] saved) {
    facts.gatherStamps(some, count, saved);
    for (int i = 0; i < count; i++) {
      saved[i] = Integer.rotateLeft((int) saved[i], 1);
    }
  }

  /** As {@link #restore} for facts that all differ, with their values. Overwrites the stamps. */
  void restoreEach(int[] some, long[] values, long[] saved, int count) {
    for (int i = 0; i < count; i++) {
      saved[i] = Integer.rotateRight((int) saved[i], 1);
    }
    facts.setEach(some, values, saved, count);
    noteRestoredStamps();
  }

  /** Sets a stamp from a checkpoint. A {@link #rewind} must follow before anything fires. */
  void restore(int fact, long saved) {
    facts.setStamp(fact, Integer.rotateRight((int) saved, 1));
    noteRestoredStamps();
  }

  /** Stamps have been set from a checkpoint, so the next rewind must go through them all. */
  void noteRestoredStamps() {
    latest = PENDING;
    recent.forgetUpTo(PENDING);
  }

  @Override
  public long count() {
    return pending + toSweep;
  }

  /** A sweep goes first, so that restored partitions have their best values before they fire. */
  @Override
  public long priority() {
    return toSweep > 0 ? Long.MIN_VALUE : ranking == null ? -pending : queue.leastRank();
  }

  @Override
  public int take(int limit, long[][] columns) {
    if (taken.length < limit) {
      taken = new int[scratch.vectorRows];
    }
    takenCount = 0;
    takenBySweep = toSweep > 0;
    if (takenBySweep) {
      sweep(limit);
    } else {
      takeBest(limit);
    }
    firing += takenCount;
    for (int column = takenCount > 1 ? firstColumn : 0; column < facts.width(); column++) {
      facts.gather(column, taken, takenCount, columns[column]);
    }
    if (!takenBySweep && ranking != null) {
      noteRanks(ranking, columns[facts.keyWidth()]);
    }
    return takenCount;
  }

  /** A fact that improved while it was pending has several entries, of which the first fires it. */
  private void takeBest(int limit) {
    // Ordering by rank would undo the order of arrival, which is that of the index.
    int among = wastesNothing() ? limit * UNORDERED_VECTORS : limit;
    while (takenCount == 0 && isDue()) {
      int entries = queue.take(limit, among, horizon, scratch.values);
      for (int i = 0; i < entries; i++) {
        taken[i] = (int) scratch.values[i];
      }
      facts.prefetch(taken, entries);
      takenCount = facts.restamp(taken, entries, PENDING, FIRING);
    }
    pending -= takenCount;
    firedLately += takenCount;
  }

  private void noteRanks(LongUnaryOperator ranks, long[] values) {
    long least = nearest;
    long greatest = furthest;
    for (int i = 0; i < takenCount; i++) {
      long rank = ranks.applyAsLong(values[i]);
      least = Math.min(least, rank);
      greatest = Math.max(greatest, rank);
    }
    nearest = least;
    furthest = greatest;
  }

  /**
   * Facts change places as their table grows, so the sweep goes round until it has met them all.
   */
  private void sweep(int limit) {
    int[] listed = scratch.chosen;
    while (takenCount < toSweep && takenCount < limit - limit / 8) {
      int count =
          facts.restamp(
              listed, listForSweep(limit - takenCount, listed), TO_SWEEP, FIRING | FOR_RESTORED);
      System.arraycopy(listed, 0, taken, takenCount, count);
      takenCount += count;
    }
    toSweep -= takenCount;
  }

  private int listForSweep(int most, int[] listed) {
    if (!listedToSweep.isEmpty()) {
      int count = listedToSweep.pop(most, listed);
      facts.prefetch(listed, count);
      return count;
    }
    int from = sweptPlaces < facts.places() ? sweptPlaces : 0;
    sweptPlaces = from + Math.min(most, facts.places() - from);
    return facts.list(from, sweptPlaces - from, listed);
  }

  /**
   * From now on {@link #takenGroups} stands in for the keys. A fact that fires alone keeps its key,
   * by which {@link FiringMarks} know it.
   */
  @Override
  public void leaveOutKeys() {
    firstColumn = facts.indexedKeys() > 0 ? facts.keyWidth() : 0;
  }

  @Override
  public boolean takenGroups(int[] groups) {
    int last = facts.indexedKeys() - 1;
    for (int i = 0; i < takenCount; i++) {
      groups[i] = taken[i] | ((last - taken[i]) >> 31);
    }
    return last >= 0;
  }

  @Override
  public boolean takenOnlyForRestored() {
    return takenBySweep;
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
    synchronized (facts) {
      if (facts.exists(fact) && isFiring(facts.stamp(fact))) {
        improved(fact);
      }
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
    int mark = takenBySweep ? FOR_RESTORED : 0;
    int stamped = facts.restamp(taken, takenCount, FIRING | mark, generation | mark);
    facts.changed(taken, stamped);
    recent.add(taken, stamped, generation, facts.places());
    firing -= stamped;
    takenCount = 0;
    latest = Math.max(latest, generation);
  }

  @Override
  public boolean rewindScansFacts(int point) {
    return latest > point || firing > 0 || rewoundPlaces > 0;
  }

  /** Leaves the facts alone if none is concerned, since they may be on disk. */
  @Override
  public int prepareRewind(int point, int ahead, int budget) {
    // A firing that the last epoch cut short is known, and is no reason to look at every fact.
    putBack();
    if (budget == 0 || !rewindScansFacts(point)) {
      return budget;
    } else if (rewoundPlaces == 0 && firing == 0 && recent.hasAllAfter(point)) {
      return rewindRecent(point, ahead, budget);
    } else if (rewoundPlaces == 0) {
      listedToSweep.close();
      latest = 0;
      firing = 0;
      queue.close();
      pending = 0;
      toSweep = 0;
      sweptPlaces = 0;
    }
    int[] listed = scratch.chosen;
    int left = budget;
    while (left > 0 && rewoundPlaces < facts.places()) {
      int places = Math.min(listed.length, facts.places() - rewoundPlaces);
      int count = facts.list(rewoundPlaces, places, listed);
      synchronized (facts) {
        facts.gatherStamps(listed, count, scratch.values);
        for (int i = 0; i < count; i++) {
          int stamp = (int) scratch.values[i];
          int generation = stamp & ~FOR_RESTORED;
          if (generation <= point) {
            latest = Math.max(latest, generation);
          } else {
            undone += rewindFact(listed[i], stamp, ahead) ? 1 : 0;
          }
        }
      }
      rewoundPlaces += places;
      left -= places;
    }
    rewoundPlaces = rewoundPlaces < facts.places() ? rewoundPlaces : 0;
    recent.forgetUpTo(rewoundPlaces == 0 ? latest : PENDING);
    return Math.max(0, left);
  }

  /** Visits only the facts that fired after the point. The counts are right after each step. */
  private int rewindRecent(int point, int ahead, int budget) {
    int[] listed = scratch.chosen;
    for (int left = budget, count; left > 0; left -= PLACES_PER_LOOKUP * count) {
      count = recent.takeAfter(point, listed);
      if (count == 0) {
        latest = point;
        return left;
      }
      synchronized (facts) {
        facts.prefetch(listed, count);
        for (int i = 0; i < count; i++) {
          int stamp = facts.stamp(listed[i]);
          int firedIn = stamp & ~FOR_RESTORED;
          if (firedIn > point && firedIn < FIRING) {
            undone += rewindFact(listed[i], stamp, ahead) ? 1 : 0;
            if (facts.stamp(listed[i]) == TO_SWEEP) {
              listedToSweep.push(listed[i]);
            }
          }
        }
      }
    }
    return 0;
  }

  @Override
  public long rewind(int point, int ahead) {
    prepareRewind(point, ahead, Integer.MAX_VALUE);
    long again = undone;
    undone = 0;
    return again;
  }

  /** Says whether that undid a firing. */
  private boolean rewindFact(int fact, int stamp, int ahead) {
    int generation = stamp & ~FOR_RESTORED;
    int mark = generation <= ahead ? TO_SWEEP : PENDING | stamp;
    if (mark == PENDING) {
      queue.add(byAge ? facts.age(fact) : rank(fact), fact);
      pending++;
    } else {
      toSweep++;
    }
    if (mark != stamp) {
      facts.setStamp(fact, mark);
      facts.changed(fact);
    }
    return mark != stamp;
  }

  /** The facts that are pending, being fired or deferred. */
  long unfired() {
    return count() + firing;
  }

  boolean isByAge() {
    return byAge;
  }

  /** Ages cannot be kept in a run, so facts that fire by age stay while they are pending. */
  long unevictable() {
    boolean keepsAll = byAge || 2 * unfired() <= facts.places();
    return keepsAll ? unfired() : toSweep + firing + Math.min(pending, facts.places() / 8);
  }

  /** Whether a fact of this rank would fire before all that are pending. */
  boolean wouldFireFirst(long rank) {
    return !byAge && (count() == 0 || rank < priority());
  }

  /**
   * As {@link Memtable#evict}, for facts that lie beside no index. The others get new numbers, so
   * those that were deferred become pending. A firing that is under way goes on.
   */
  HashedRows evict(RowList.Sink fired) {
    forgetImprovedOfTaken();
    long leaving = unfired() - unevictable();
    if (leaving > 0) {
      deferAllButWorst(leaving);
      pending = 0;
    }
    int ifPending = leaving > 0 ? Memtable.UNFIRED : -1;
    HashedRows old =
        facts.evict(
            stamp ->
                stamp == PENDING
                    ? ifPending
                    : (stamp & ~FOR_RESTORED) < FIRING ? stamp & ~FOR_RESTORED : -1,
            fired,
            taken,
            takenCount);
    int[] underWay = Arrays.stream(taken, 0, takenCount).sorted().toArray();
    queue.close();
    sweptPlaces = 0;
    listedToSweep.close();
    recent.forgetUpTo(latest);
    latest = 0;
    for (int fact = 0; fact < facts.places(); fact++) {
      if (facts.stamp(fact) == PENDING) {
        queue.add(byAge ? facts.age(fact) : rank(fact), fact);
      } else if (Arrays.binarySearch(underWay, fact) < 0) {
        resume(fact);
      }
    }
    return old;
  }

  /** A fact that has improved since it was taken is pending like any other. */
  private void forgetImprovedOfTaken() {
    int kept = 0;
    for (int i = 0; i < takenCount; i++) {
      taken[kept] = taken[i];
      kept += isFiring(facts.stamp(taken[i])) ? 1 : 0;
    }
    takenCount = kept;
  }

  private void deferAllButWorst(long worst) {
    while (pending > worst) {
      int limit = (int) Math.min(scratch.vectorRows, pending - worst);
      int entries = queue.take(limit, limit, Long.MAX_VALUE, scratch.values);
      Arrays.setAll(scratch.rows, i -> (int) scratch.values[i]);
      int deferred = facts.restamp(scratch.rows, entries, PENDING, FIRING);
      pending -= deferred;
      firing += deferred;
    }
  }

  private static boolean isFiring(int stamp) {
    return (stamp & ~FOR_RESTORED) == FIRING;
  }

  private long rank(int fact) {
    return ranking == null ? 0 : ranking.applyAsLong(facts.value(fact));
  }

  private long rankOf(long value) {
    return ranking == null ? 0 : ranking.applyAsLong(value);
  }

  /** Values only improve, so of a pending fact's entries by value exactly one has its rank. */
  private boolean isStale(int fact, long rank) {
    return facts.stamp(fact) != PENDING || rank(fact) != rank;
  }

  @Override
  public void close() {

    queue.close();
    recent.close();
    listedToSweep.close();
  }
}
