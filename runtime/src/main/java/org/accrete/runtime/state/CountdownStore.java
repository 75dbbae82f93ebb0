package org.accrete.runtime.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.EvaluationError;

/**
 * The groups of a {@link Countdown}. Its facts are their results.
 *
 * <p>Invariant: the log holds each row that has come exactly once, and all the rest follows from
 * the log alone, row by row. So a replayed row counts for nothing, and a checkpoint is a part of
 * the log, which restores the same results in the same order.
 *
 * <p>A group's rows form a chain through the log. A repeat is looked for along the chain while that
 * is short, as nearly all are in a tree, and otherwise in a hash table.
 */
final class CountdownStore extends SuffixStore implements FactSource {
  private static final int SHORT_CHAIN = 8;

  /** A group's state is its newest row plus one, its chain's length, and its announcements. */
  private static final long ONE_LINK = 1L << Integer.SIZE;

  private static final int LINK_BITS = 4;
  private static final long ONE_ANNOUNCEMENT = ONE_LINK << LINK_BITS;

  private final Countdown countdown;
  private final ScratchBuffers scratch;
  private final int kindColumn;

  private final Rows log;

  /**
   * For each row of the log, the one before it in its chain plus one; inverted if it has no value.
   */
  private final NativeArray older;

  private final GroupNumbers numbers;

  /** For each group, the rows that it still lacks, and then its state. */
  private final NativeArray groups;

  private final Rows results;
  private final SequentialPending cursor = new SequentialPending(this);
  private final RowSet longChains;
  private final RowSet values;
  private final GroupFold fold;
  private int[] found = {};
  private int waitingGroups;

  CountdownStore(
      List<Type> types, Countdown countdown, Optional<IndexKeys> index, ScratchBuffers scratch) {
    super(types, scratch);
    this.countdown = countdown;
    this.scratch = scratch;
    kindColumn = types.size() - 1;

    log = new Rows(scratch.factMemory, types.size());
    older = new NativeArray(scratch.factMemory);
    numbers = new GroupNumbers(countdown.groupColumns(), index, scratch);
    groups = new NativeArray(scratch.factMemory);
    results = new Rows(scratch.factMemory, countdown.groupColumns() + 2);
    longChains = new RowSet(types.size(), scratch);
    values = new RowSet(1 + countdown.valueColumns(), scratch);
    fold = new GroupFold(countdown, types.get(kindColumn - 1), scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    found = found.length < count ? new int[scratch.vectorRows] : found;
    numbers.find(columns, count, found);
    groups.reserve(2 * numbers.limit());
    older.reserveInts(log.size() + count);
    prefetch(count);
    for (int i = 0; i < count; i++) {
      merge(found[i], columns, i);
    }
  }

  /** Overlaps the cache misses of the groups, and then those of their newest rows. */
  private void prefetch(int count) {
    int[] places = scratch.chosen;
    long[] states = scratch.values;
    for (int i = 0; i < count; i++) {
      places[i] = 2 * found[i] + 1;
    }
    groups.gather(places, count, states);
    int chains = 0;
    for (int i = 0; i < count; i++) {
      places[chains] = newest(states[i]);
      chains += ~places[chains] >>> 31;
    }
    log.gather(kindColumn, places, chains, states);
    older.gatherInts(places, chains, scratch.rows);
  }

  private void merge(int group, long[][] columns, int i) {
    long lacking = groups.get(2 * group);
    long state = groups.get(2 * group + 1);
    long kind = columns[kindColumn][i];
    boolean isOnlyAnnouncement = kind >= 0 && countdown.announcements() == 1;
    if (isOnlyAnnouncement
        ? isAnnounced(state)
        : (isAnnounced(state) && lacking == 0) || isRepeat(state, columns, i)) {
      return;
    }
    int row = log.extend(1);
    for (int column = 0; column <= kindColumn; column++) {
      log.set(row, column, columns[column][i]);
    }
    if (!isOnlyAnnouncement) {
      boolean hasValue = kind == Countdown.MATCH && isNewValue(group, columns, i);
      older.setInt(row, hasValue ? (int) state : ~(int) state);
      state += row + 1L - (int) state + (length(state) < SHORT_CHAIN ? ONE_LINK : 0);
      if (length(state) == SHORT_CHAIN && length(groups.get(2 * group + 1)) < SHORT_CHAIN) {
        hashChain(state);
      }
    }
    if (kind >= 0) {
      waitingGroups += state < ONE_ANNOUNCEMENT ? 1 : 0;
      state += ONE_ANNOUNCEMENT;
    }
    lacking += Math.max(kind, -1);
    groups.set(2 * group, lacking);
    groups.set(2 * group + 1, state);
    if (lacking == 0 && isAnnounced(state)) {
      finish(state, columns, i);
    }
  }

  private boolean isAnnounced(long state) {
    return state / ONE_ANNOUNCEMENT == countdown.announcements();
  }

  /** It stops at {@link #SHORT_CHAIN}. */
  private static int length(long state) {
    return (int) (state >>> Integer.SIZE) & ((1 << LINK_BITS) - 1);
  }

  private static int newest(long state) {
    return (int) state - 1;
  }

  private int before(int row) {
    int link = older.getInt(row);
    return (link < 0 ? ~link : link) - 1;
  }

  /** A long chain's table has the row afterwards. */
  private boolean isRepeat(long state, long[][] columns, int i) {
    if (length(state) == SHORT_CHAIN) {
      for (int column = 0; column <= kindColumn; column++) {
        longChains.set(column, columns[column][i]);
      }
      return !longChains.add();
    }
    for (int row = newest(state); row >= 0; row = before(row)) {
      int column = countdown.groupColumns();
      while (column <= kindColumn && log.get(row, column) == columns[column][i]) {
        column++;
      }
      if (column > kindColumn) {
        return true;
      }
    }
    return false;
  }

  private void hashChain(long state) {
    for (int row = newest(state); row >= 0; row = before(row)) {
      for (int column = 0; column <= kindColumn; column++) {
        longChains.set(column, log.get(row, column));
      }
      longChains.add();
    }
  }

  private boolean isNewValue(int group, long[][] columns, int i) {
    if (!countdown.distinct()) {
      return true;
    }
    values.set(0, group);
    for (int back = 1; back <= countdown.valueColumns(); back++) {
      values.set(back, columns[kindColumn - back][i]);
    }
    return values.add();
  }

  private void finish(long state, long[][] columns, int i) {
    waitingGroups--;
    fold.begin();
    for (int row = newest(state); row >= 0; row = before(row)) {
      if (older.getInt(row) >= 0) {
        fold.add(log.get(row, kindColumn - 1));
      }
    }
    int result = results.extend(1);
    for (int column = 0; column < countdown.groupColumns(); column++) {
      results.set(result, column, columns[column][i]);
    }
    fold.writeTo(results, result, countdown.groupColumns());
  }

  @Override
  public Optional<EvaluationError> unfinished() {
    return waitingGroups > 0 && countdown.rule() >= 0
        ? Optional.of(new EvaluationError(countdown.rule(), EvaluationError.Kind.CYCLE))
        : Optional.empty();
  }

  @Override
  RowList log() {
    return log;
  }

  @Override
  public Rows facts() {
    return results;
  }

  @Override
  public PendingFacts pending() {
    return cursor;
  }

  @Override
  public long size() {
    return results.size();
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    int count = (int) Math.min(limit, results.size() - from);
    results.read((int) from, count, columns);
    return count;
  }

  @Override
  public void close() {
    log.close();
    older.close();
    groups.close();
    numbers.close();
    results.close();
    longChains.close();
    values.close();
    fold.close();
  }

  /** A set to which rows are added one at a time. */
  private static final class RowSet implements AutoCloseable {
    private final Rows rows;
    private final RowHashIndex index;
    private final long[][] next;
    private final int[] found = new int[1];

    RowSet(int width, ScratchBuffers scratch) {
      rows = new Rows(scratch.factMemory, width);
      index = new RowHashIndex(rows, width, scratch);
      next = new long[width][1];
    }

    void set(int column, long value) {
      next[column][0] = value;
    }

    /** Adds the row whose columns were set, and says whether it is new. */
    boolean add() {
      return index.findOrAdd(next, 1, found) > 0;
    }

    @Override
    public void close() {
      rows.close();
      index.close();
    }
  }
}
