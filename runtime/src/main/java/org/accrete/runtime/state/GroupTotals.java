package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Rows;
import org.accrete.core.table.KeyColumns;

/**
 * A total for each group, with the groups in order of their first arrival.
 *
 * <p>A scan may meet the same groups in the same order again: particles that stay together pass
 * through the same haloes. So it looks up only some rows, and compares those that follow with the
 * groups that follow, as LZ77 extends a match. That reads memory in order, where a lookup waits for
 * it twice. It stops trying while the matches are short.
 */
final class GroupTotals implements AutoCloseable {
  static final long STAMPED_ONE = 1 << 28;

  private static final int UNKNOWN = RowHashIndex.ABSENT;

  /** Matches start at one row in this many, so that their lookups are batched. */
  private static final int ROWS_PER_START = 32;

  /** How often a match may start again from where the last one ended. */
  private static final int RESTARTS = 1;

  private static final int VECTORS_PER_TRIAL = 64;
  private static final int TRIALS_SKIPPED = 16;

  private static final int FOURFOLD_BITS = 24;

  private final int width;
  private final Rows totals;
  private final RowHashIndex index;
  private final DenseGroups dense;
  private final long[][] keys;
  private final int[] chosen;
  private final int[] looked;
  private final int[] found;
  private boolean isIndexed = true;
  private long rowsToSkip;
  private int tried;
  private int lookups;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private long touched;

  /** For groups of so many columns. */
  GroupTotals(int width, ScratchBuffers scratch) {
    this(width, 0, scratch);
  }

  /** Each row has so many more words after its total, which begin as 0. */
  GroupTotals(int width, int spareWords, ScratchBuffers scratch) {
    this.width = width;
    totals = new Rows(scratch.memory, width + 1 + spareWords);
    index = new RowHashIndex(totals, width, scratch);
    dense = new DenseGroups(width, scratch.vectorRows);
    keys = new long[width][scratch.vectorRows];
    chosen = new int[scratch.vectorRows];
    looked = new int[scratch.vectorRows];
    found = new int[scratch.vectorRows];
  }

  /** Adds at most a vector of amounts, each to the group in the leading columns. */
  void add(long[][] columns, long[] amounts, int count) {
    find(columns, count);
    totals.add(width, found, amounts, count);
  }

  /**
   * Adds {@link #STAMPED_ONE} for each row, and leaves the row's stamp in the bits below. If some
   * row's group has no lesser stamp, it adds nothing and says false.
   */
  boolean countIfStampsRise(long[][] columns, long[] stamps, long offset, int count) {
    find(columns, count);
    for (int i = 0; i < count; i++) {
      long total = totals.get(found[i], width);
      long rise = Math.min(offset + stamps[i], STAMPED_ONE - 1) - (total & (STAMPED_ONE - 1));
      if (rise <= 0) {
        Arrays.stream(found, 0, i)
            .forEach(group -> totals.set(group, width, totals.get(group, width) - STAMPED_ONE));
        return false;
      }
      totals.set(found[i], width, Math.addExact(total, STAMPED_ONE + rise));
    }
    return true;
  }

  private void find(long[][] columns, int count) {
    if (!dense.findAll(columns, count, found)) {
      findByHash(columns, count);
      dense.remember(found, count);
    }
  }

  private void findByHash(long[][] columns, int count) {
    // Growing inserts every group again, so until it is large the index grows fourfold.
    int bits = KeyColumns.bitsFor(totals.size() + count + 1);
    index.reserve(1 << Math.min(bits + bits % 2, FOURFOLD_BITS));
    rowsToSkip -= count;
    if (rowsToSkip > 0) {
      index.findOrAdd(columns, count, found);
    } else {
      findByMatching(columns, count);
    }
  }

  private void findByMatching(long[][] columns, int count) {
    Arrays.fill(found, 0, count, UNKNOWN);
    int starts = Math.ceilDiv(count, ROWS_PER_START);
    for (int i = 0; i < starts; i++) {
      chosen[i] = i * ROWS_PER_START;
    }
    for (int round = 0; round <= RESTARTS && starts > 0; round++) {
      starts = matchFrom(starts, columns, count);
    }
    findTheRest(columns, count);
    tried += count;
    if (tried > VECTORS_PER_TRIAL * found.length) {
      rowsToSkip = lookups > tried / 3 ? (long) TRIALS_SKIPPED * tried : 0;
      tried = 0;
      lookups = 0;
    }
  }

  /**
   * Looks up the chosen rows and extends their matches. Chooses the rows at which those end early.
   */
  private int matchFrom(int starts, long[][] columns, int count) {
    SelectionVectors.gather(columns, chosen, starts, keys);
    index.find(keys, starts, looked);
    lookups += starts;
    for (int i = 0; i < starts; i++) {
      touched += looked[i] == UNKNOWN ? 0 : totals.touch(looked[i], ROWS_PER_START);
    }
    int ended = 0;
    for (int i = 0; i < starts; i++) {
      if (looked[i] != UNKNOWN) {
        int from = chosen[i];
        int most = Math.min(count - from, ROWS_PER_START - from % ROWS_PER_START);
        int length = extend(looked[i], columns, from, most);
        chosen[ended] = from + length;
        ended += length < most ? 1 : 0;
      }
    }
    return ended;
  }

  private int extend(int group, long[][] columns, int from, int most) {
    int length = most;
    for (int column = 0; column < width; column++) {
      length = totals.matchLength(column, group, columns[column], from, length);
    }
    length = Math.min(length, totals.size() - group);
    for (int i = 0; i < length; i++) {
      found[from + i] = group + i;
    }
    return length;
  }

  private void findTheRest(long[][] columns, int count) {
    int rest = 0;
    for (int row = 0; row < count; row++) {
      chosen[rest] = row;
      rest += found[row] >>> 31;
    }
    SelectionVectors.gather(columns, chosen, rest, keys);
    // No match could have spared a new group its lookup.
    lookups += rest - index.findOrAdd(keys, rest, looked);
    for (int i = 0; i < rest; i++) {
      found[chosen[i]] = looked[i];
    }
  }

  /** The number of the group of each row that was last added. */
  int[] lastGroups() {
    return found;
  }

  /** Each group's columns, and then its total. */
  Rows rows() {
    return totals;
  }

  /** With the hash table a third full. */
  long bytes() {
    return totals.bytes() + (isIndexed ? 3L * Integer.BYTES * totals.size() : 0);
  }

  /** Frees the hash table. Nothing may be added afterwards. */
  void dropIndex() {
    isIndexed = false;
    index.close();
  }

  @Override
  public void close() {
    totals.close();
    index.close();
  }
}
