package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.table.KeyColumns;
import org.jspecify.annotations.Nullable;

/**
 * Finds a row by its leading columns, with open addressing.
 *
 * <p>A slot is one int: the row's number plus one in the bits that address the table, and more of
 * the key's hash in the rest. So the index costs 6 to 12 bytes a row, rarely reads a row that does
 * not match, and leaves the rows where they are when it grows.
 *
 * <p>The time goes into waiting for memory. So a batch is searched in passes, and those that miss
 * the cache have no branches, which lets the processor overlap the misses: fetch the slots, pick
 * each key's likely row, compare the rows. Only the keys that are left over go one by one.
 *
 * <p>A large table grows a little with each vector. Its successor is filled beside it, and is whole
 * before the table is four fifths full.
 */
public final class RowHashIndex implements AutoCloseable {
  static final int ABSENT = -1;
  private static final long SLOT_BITS = 0xFFFF_FFFFL;

  /** So many vectors of rows are hashed again in one step, which spares a second table. */
  private static final int VECTORS_MOVED_AT_ONCE = 4096;

  private static final int MOVED_PER_ARRIVAL = 16;

  private final Rows rows;
  private final int keyWidth;
  private final ScratchBuffers scratch;
  private NativeArray slots;
  private int mask = -1;
  private int limit;

  /** The next table, while it is being filled. It has the first {@link #moved} rows. */
  private @Nullable NativeArray larger;

  private int largerMask;
  private int moved;
  private long rehashedRows;

  /**
   * Holds the result of reads that are made only to warm the cache, so that they are not elided.
   */
  @SuppressWarnings("unused")
  private long touched;

  public RowHashIndex(Rows rows, int keyWidth, ScratchBuffers scratch) {
    this.rows = rows;
    this.keyWidth = keyWidth;
    this.scratch = scratch;
    this.slots = new NativeArray(scratch.factMemory);
  }

  /**
   * Gives each key's row. Absent keys get new rows, numbered in order of their first appearance, of
   * which only the key is filled in. Returns how many; the start of {@code scratch.chosen} says
   * where they first appeared.
   */
  public int findOrAdd(long[][] keys, int count, int[] found) {
    if (rows.size() + count > limit) {
      grow(rows.size() + count, count);
    }
    int[] chosen = scratch.chosen;
    int unsettled = findLikely(keys, count, found);
    int known = rows.size();
    int added = 0;
    for (int next = 0; next < unsettled; next++) {
      int i = chosen[next];
      int hash = (int) scratch.hashes[i];
      int row = probe(hash, keys, i, known);
      if (row < 0) {
        slots.setInt(~row, (hash & ~mask) | (known + added + 1));
        row = known + added;
        chosen[added++] = i;
      }
      found[i] = row;
    }
    rows.extend(added);
    for (int column = 0; column < keyWidth; column++) {
      rows.write(column, known, keys[column], chosen, added);
    }
    return added;
  }

  /** Makes room for this many rows in all, in one step. */
  void reserve(int needed) {
    if (needed > limit) {
      grow(needed, needed);
    }
  }

  /** Gives each key's row, or {@link #ABSENT}. */
  void find(long[][] keys, int count, int[] found) {
    if (mask < 0) {
      grow(0, 0);
    }
    int unsettled = findLikely(keys, count, found);
    for (int next = 0; next < unsettled; next++) {
      int i = scratch.chosen[next];
      found[i] = Math.max(ABSENT, probe((int) scratch.hashes[i], keys, i, rows.size()));
    }
  }

  /** Settles the keys whose likely row is theirs. Lists the others in {@code scratch.chosen}. */
  private int findLikely(long[][] keys, int count, int[] found) {
    long[] hashes = scratch.hashes;
    long[] doubts = scratch.mismatches;
    SecretHash.ofRows(keys, keyWidth, count, hashes);
    fetchSlots(hashes, count, scratch.values, doubts);
    pickLikely(hashes, count, scratch.values, doubts, found);
    if (rows.size() > 0) {
      rows.addDifferences(found, keys, keyWidth, count, doubts);
    }
    return SelectionVectors.nonZero(doubts, count, scratch.chosen);
  }

  private void touchSlots(NativeArray table, long[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.touchInt((int) hashes[i] & largerMask);
    }
    touched = sum;
  }

  /**
   * Looks at a key's first four slots. With no likely row there, it gives row 0, and leaves a doubt
   * in {@code latter}.
   *
   * <p>Without the key's spare bits, a slot that shared them is a row's number plus one and any
   * other is larger, so the least of the four is the one.
   */
  private void pickLikely(long[] hashes, int count, long[] former, long[] latter, int[] likely) {
    long rowBits = mask;
    for (int i = 0; i < count; i++) {
      long spare = hashes[i] & ~rowBits;
      long least = Math.min(lesser(former[i], spare), lesser(latter[i], spare));
      long isRow = (least - rowBits) >> 63;
      former[i] = least & isRow;
      latter[i] = isRow + 1;
    }
    for (int i = 0; i < count; i++) {
      likely[i] = (int) former[i];
    }
  }

  /** Reads each key's first four slots, as two pairs. */
  private void fetchSlots(long[] hashes, int count, long[] former, long[] latter) {
    for (int i = 0; i < count; i++) {
      int pair = firstSlot((int) hashes[i], mask) >>> 1;
      former[i] = slots.get(pair);
      latter[i] = slots.get(pair + 1);
    }
  }

  /** Four slots from there lie in one cache line. Reads across two would not overlap. */
  private static int firstSlot(int hash, int mask) {
    return hash & mask & ~3;
  }

  private static long lesser(long twoSlots, long spare) {
    return Math.min(
        ((twoSlots ^ spare) - 1) & SLOT_BITS,
        (((twoSlots >>> Integer.SIZE) ^ spare) - 1) & SLOT_BITS);
  }

  /** Returns the key's row, or the complement of the free slot where it belongs. */
  private int probe(int hash, long[][] keys, int i, int known) {
    for (int slot = firstSlot(hash, mask); ; slot = (slot + 1) & mask) {
      int entry = slots.getInt(slot);
      if (entry == 0) {
        return ~slot;
      } else if (((entry ^ hash) & ~mask) == 0 && holds((entry & mask) - 1, keys, i, known)) {
        return (entry & mask) - 1;
      }
    }
  }

  /** Rows from {@code known} on are being added, and are still in the batch. */
  private boolean holds(int row, long[][] keys, int i, int known) {
    for (int column = 0; column < keyWidth; column++) {
      long held = row < known ? rows.get(row, column) : keys[column][scratch.chosen[row - known]];
      if (held != keys[column][i]) {
        return false;
      }
    }
    return true;
  }

  /** The work that growing has taken so far. */
  long rehashedRows() {
    return rehashedRows;
  }

  private void grow(int needed, int arriving) {
    long affordable = (long) MOVED_PER_ARRIVAL * arriving;
    boolean atOnce =
        rows.size() <= Math.max(affordable, (long) VECTORS_MOVED_AT_ONCE * scratch.vectorRows);
    if (atOnce || mask < 0) {
      close();
      larger = null;
      affordable = rows.size();
    }
    if (larger == null) {
      largerMask = (1 << KeyColumns.bitsFor(needed + needed / 2 + 4)) - 1;
      moved = 0;
      larger = new NativeArray(scratch.factMemory);
      larger.clearInts(largerMask + 1);
      // The rows are read in order. Writing the slots at random on disk could take minutes.
      larger.pageInInsteadOf(rows);
    }
    moveRows(larger, (int) Math.min(rows.size(), moved + affordable));
    if (moved == rows.size()) {
      slots.close();
      slots = larger;
      larger = null;
      mask = largerMask;
      limit = (mask + 1) / 3 * 2;
    }
  }

  private void moveRows(NativeArray table, int end) {
    while (moved < end) {
      int count = Math.min(scratch.vectorRows, end - moved);
      Arrays.fill(scratch.hashes, 0, count, SecretHash.SEED);
      for (int column = 0; column < keyWidth; column++) {
        rows.read(column, moved, count, scratch.values);
        SecretHash.extendAll(scratch.hashes, scratch.values, count);
      }
      touchSlots(table, scratch.hashes, count);
      insertDistinct(table, scratch.hashes, moved, count);
      moved += count;
      rehashedRows += count;
    }
  }

  private void insertDistinct(NativeArray table, long[] hashes, int firstRow, int count) {
    int bits = largerMask;
    for (int i = 0; i < count; i++) {
      int slot = firstSlot((int) hashes[i], bits);
      while (table.getInt(slot) != 0) {
        slot = (slot + 1) & bits;
      }
      table.setInt(slot, ((int) hashes[i] & ~bits) | (firstRow + i + 1));
    }
  }

  @Override
  public void close() {
    slots.close();
    if (larger != null) {
      larger.close();
    }
  }
}
