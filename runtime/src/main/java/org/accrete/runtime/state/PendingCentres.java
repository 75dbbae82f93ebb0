package org.accrete.runtime.state;

import java.util.Objects;
import java.util.function.IntSupplier;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Source;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows of a {@link Source.Centres}: a cursor over the index's keys, which offers a
 * new cell to each key that has none when the cursor gets there.
 *
 * <p>Cells are numbered as they are made, so that arrays can be indexed by them. Each rewind begins
 * a new range of numbers. Only one owner of the partition ever fires after a given rewind, and it
 * passes each key once, so no loss can make one number stand for two components.
 *
 * <p>Nothing here is checkpointed. Every rewind takes the cursor back to the start, which makes
 * again any offer that was lost, and passes quickly over the keys that have cells.
 *
 * <p>The fewer centres there are, the smaller is the graph that is left, but the more hops the
 * flood takes. So centres are admitted only at a wave which says that the whole cluster is short of
 * pending facts. A slow or paused worker piles facts up, and so holds back everyone's centres.
 */
public final class PendingCentres implements PendingFacts {
  /** The share of the wanted backlog that a wave admits when a shortage begins. */
  private static final double FIRST_ADMISSION = 0.25;

  /** How much more each wave admits while the shortage lasts, so that tiny cells take few waves. */
  private static final double GROWTH = 1.25;

  private static final int KEYS_PASSED_PER_ROW = 16;

  private final @Nullable IndexKeys index;
  private final FirstValueStore cells;
  private final IntSupplier attempt;
  private final int partition;
  private final int partitions;
  private final int keys;
  private final double firstAdmission;

  private int cursor;

  /** Counts the cells of this partition, from the start of the last rewind's range. */
  private long nextCell;

  private int takenUpTo;
  private int taken;
  private int admitted;
  private double nextAdmission;

  /** The {@code attempt} is the number of the last rewind. */
  public PendingCentres(FirstValueStore cells, int partition, int partitions, IntSupplier attempt) {
    this.attempt = attempt;
    index = cells.index.orElse(null);
    this.cells = cells;
    this.partition = Objects.checkIndex(partition, partitions);
    this.partitions = partitions;
    keys = cells.index.map(IndexKeys::count).orElse(0);
    firstAdmission = Math.ceil(Math.max(FIRST_ADMISSION * cells.wantedBacklog, Math.sqrt(keys)));
    nextAdmission = firstAdmission;
  }

  /**
   * At a wave, admits more centres if the cluster is short of work. Says by how many facts this
   * partition is then short of its share, which is negative if it has more.
   */
  public long admit(boolean isShortOfWork) {
    long shortfall = cells.wantedBacklog - cells.pending().count() - (isDue() ? admitted : 0);
    if (!isShortOfWork) {
      nextAdmission = firstAdmission;
    } else if (admitted <= 0) {
      admitted = (int) nextAdmission;
      nextAdmission *= GROWTH;
    }
    return shortfall;
  }

  @Override
  public long count() {
    return (long) keys - cursor;
  }

  @Override
  public boolean isDue() {
    return cursor < keys && admitted > 0;
  }

  @Override
  public long priority() {
    return -admitted;
  }

  @Override
  public int take(int limit, long[][] columns) {
    taken = 0;
    takenUpTo = cursor;
    if (index == null) {
      return 0;
    }
    int[] centres = cells.scratch.rows;
    int wanted = Math.min(limit, admitted);
    int end = (int) Math.min(keys, cursor + (long) KEYS_PASSED_PER_ROW * centres.length);
    int count = 0;
    for (; count < wanted && takenUpTo < end; takenUpTo++) {
      centres[count] = takenUpTo;
      count += cells.hasCell(takenUpTo) ? 0 : 1;
    }
    int cellColumn = columns.length - 1;
    for (int column = 0; column < cellColumn; column++) {
      index.gather(column, centres, count, columns[column]);
    }
    // A key that is in several runs has a number in each, but only one of those is used.
    int[] used = cells.scratch.chosen;
    index.find(columns, count, cells.scratch.hashes, used);
    for (int i = 0; i < count; i++) {
      for (int column = 0; column < cellColumn; column++) {
        columns[column][taken] = columns[column][i];
      }
      columns[cellColumn][taken] =
          Relabelling.FIRST_CELL + (nextCell + taken) * partitions + partition;
      taken += used[i] == centres[i] ? 1 : 0;
    }
    return taken;
  }

  @Override
  public int effort() {
    return (takenUpTo - cursor) / KEYS_PASSED_PER_ROW;
  }

  @Override
  public void putBack() {
    taken = 0;
    takenUpTo = cursor;
  }

  @Override
  public void fired(int generation) {
    admitted -= taken;
    nextCell += taken;
    cursor = takenUpTo;
    cells.setExpectsCentres(cursor < keys);
    taken = 0;
  }

  @Override
  public long rewind(int point, int ahead) {
    cursor = 0;
    nextCell = (long) attempt.getAsInt() * keys;
    admitted = 0;
    nextAdmission = firstAdmission;
    putBack();
    return 0;
  }
}
