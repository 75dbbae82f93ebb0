package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.accrete.core.plan.FloodSize;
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
 * again any offer that was lost, and passes quickly over the keys that have cells. If all have, it
 * is done at once.
 *
 * <p>The fewer centres there are, the smaller is the graph that is left, but the more hops the
 * flood takes. So centres are admitted only at a wave which says that the whole cluster is short of
 * its {@link FloodWidth}. A slow or paused worker piles facts up, and so holds back everyone's
 * centres. Before the first such wave, only the {@linkplain FloodSize#scouts scouts} begin.
 */
public final class PendingCentres implements PendingFacts {
  /**
   * The least share of the width that a wave admits. Where there are many routes, a few cells grow
   * to the full width by themselves, and more would only make contacts.
   */
  private static final double FIRST_ADMISSION = 1.0 / 256;

  /** A wave is not worth waiting for to admit fewer. */
  private static final int FEWEST_ADMITTED = 16;

  /** The most that a shortage begins with, and the least if each pass must wait for the disk. */
  private static final double LARGE_ADMISSION = 0.25;

  /** How much more each wave admits while the shortage lasts, so that tiny cells take few waves. */
  private static final double GROWTH = 1.25;

  private static final int KEYS_PASSED_PER_ROW = 16;

  private final @Nullable IndexKeys index;
  private final FirstValueStore cells;
  private final IntSupplier attempt;
  private final int partition;
  private final FloodSize size;
  private final int keys;

  private int cursor;

  /** Counts the cells of this partition, from the start of the last rewind's range. */
  private long nextCell;

  /**
   * The ordinals of the centres that are to get the next numbers. A firing that is given up may
   * have sent some offers, so they keep those numbers until they have fired.
   */
  private int[] chosen = {};

  private int passed;
  private int made;
  private int taken;
  private int admitted;
  private double nextShare = FIRST_ADMISSION;
  private boolean hasBeenShort;

  /** The {@code attempt} is the number of the last rewind. */
  public PendingCentres(FirstValueStore cells, int partition, FloodSize size, IntSupplier attempt) {
    this.attempt = attempt;
    index = cells.index.orElse(null);
    this.cells = cells;
    this.partition = Objects.checkIndex(partition, size.partitions());
    this.size = size;
    keys = cells.index.map(IndexKeys::count).orElse(0);
    cells.setWantedBacklog(FloodWidth.of(size, keys, keys, 0));
    cells.setNumbering(size, partition);
  }

  /**
   * At a wave, admits more centres if the cluster is short of work. Says by how many facts this
   * partition is then short of its share, which is negative if it has more.
   */
  public long admit(boolean isShortOfWork) {
    int wanted = FloodWidth.of(size, keys, keys - Math.max(cursor, cells.keysWithCells()), made);
    cells.setWantedBacklog(wanted);
    long shortfall = wanted - cells.pending().count() - (isDue() ? admitted : 0);
    hasBeenShort |= isShortOfWork;
    if (isScouting()) {
      admitted = attempt.getAsInt() == 0 ? size.scouts() - made : 0;
    } else if (!isShortOfWork) {
      nextShare = Math.clamp(nextShare / 2, FIRST_ADMISSION, LARGE_ADMISSION);
    } else if (admitted <= 0) {
      nextShare = Math.max(nextShare, cells.isOutOfMemory() ? LARGE_ADMISSION : 0);
      admitted = (int) Math.max(nextShare * wanted, Math.min(wanted, FEWEST_ADMITTED));
      nextShare *= GROWTH;
    }
    return shortfall;
  }

  private boolean isScouting() {
    return !hasBeenShort && size.scouts() > 0;
  }

  @Override
  public long count() {
    return (long) keys - cursor + chosen.length;
  }

  @Override
  public boolean isDue() {
    return count() > 0 && admitted > 0;
  }

  @Override
  public long priority() {
    return -admitted;
  }

  @Override
  public int take(int limit, long[][] columns) {
    if (index == null) {
      return 0;
    }
    int start = cursor;
    chosen = chosen.length > 0 ? chosen : choose(index, Math.min(limit, admitted), columns);
    passed = cursor - start;
    taken = Math.min(limit, chosen.length);
    gatherKeys(index, chosen, taken, columns);
    for (int i = 0; i < taken; i++) {
      columns[columns.length - 1][i] = size.cell(partition, keys, nextCell + i);
    }
    return taken;
  }

  /** Moves the cursor past at most so many keys that have no cell. Overwrites the columns. */
  private int[] choose(IndexKeys among, int wanted, long[][] columns) {
    int[] centres = cells.scratch.rows;
    int end = (int) Math.min(keys, cursor + (long) KEYS_PASSED_PER_ROW * centres.length);
    int count = 0;
    while (count < wanted && cursor < end) {
      int[] free = cells.scratch.chosen;
      int range = Math.min(free.length, end - cursor);
      int listed = cells.listWithoutCells(cursor, range, free);
      int some = Math.min(listed, wanted - count);
      for (int i = 0; i < some; i++) {
        centres[count++] = cursor + free[i];
      }
      cursor += some < listed ? free[some] : range;
    }
    gatherKeys(among, centres, count, columns);
    // A key that is in several runs has a number in each, but only one of those is used.
    int[] used = cells.scratch.chosen;
    among.find(columns, count, cells.scratch.hashes, used);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      centres[kept] = centres[i];
      kept += used[i] == centres[i] ? 1 : 0;
    }
    return Arrays.copyOf(centres, kept);
  }

  private static void gatherKeys(IndexKeys from, int[] ordinals, int count, long[][] columns) {
    for (int column = 0; column < columns.length - 1; column++) {
      from.gather(column, ordinals, count, columns[column]);
    }
  }

  @Override
  public int effort() {
    return passed / KEYS_PASSED_PER_ROW;
  }

  @Override
  public void putBack() {
    taken = 0;
  }

  @Override
  public void fired(int generation) {
    admitted -= taken;
    nextCell += taken;
    made += taken;
    chosen = Arrays.copyOfRange(chosen, taken, chosen.length);
    cells.setExpectsCentres(count() > 0 && !isScouting());
    taken = 0;
  }

  @Override
  public long rewind(int point, int ahead) {
    cursor = 0;
    if (cells.keysWithCells() == keys) {
      cursor = keys;
      cells.setExpectsCentres(false);
    }
    made = 0;
    nextCell = (long) attempt.getAsInt() * keys;
    chosen = new int[0];
    admitted = 0;
    putBack();
    return 0;
  }
}
