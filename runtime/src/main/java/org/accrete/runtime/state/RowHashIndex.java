package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.table.KeyColumns;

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
 */
public final class RowHashIndex implements AutoCloseable {
  static final int ABSENT = -1;
  private static final long SLOT_BITS = 0xFFFF_FFFFL;

  private final Rows rows;
  private final int keyWidth;
  private final ScratchBuffers scratch;
  private final NativeArray slots;
  private int mask = -1;
  private int limit;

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
    reserve(rows.size() + count);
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

  /** Makes room for this many rows in all. */
  void reserve(int needed) {
    if (needed > limit) {
      grow(needed);
    }
  }

  /** Gives each key's row, or {@link #ABSENT}. */
  void find(long[][] keys, int count, int[] found) {
    if (mask < 0) {
      grow(0);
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

  private void touchSlots(long[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += slots.touchInt((int) hashes[i] & mask);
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
      int pair = firstSlot((int) hashes[i]) >>> 1;
      former[i] = slots.get(pair);
      latter[i] = slots.get(pair + 1);
    }
  }

  /** Four slots from there lie in one cache line. Reads across two would not overlap. */
  private int firstSlot(int hash) {
    return hash & mask & ~3;
  }

  private static long lesser(long twoSlots, long spare) {
    return Math.min(
        ((twoSlots ^ spare) - 1) & SLOT_BITS,
        (((twoSlots >>> Integer.SIZE) ^ spare) - 1) & SLOT_BITS);
  }

  /** Returns the key's row, or the complement of the free slot where it belongs. */
  private int probe(int hash, long[][] keys, int i, int known) {
    for (int slot = firstSlot(hash); ; slot = (slot + 1) & mask) {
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

  private void grow(int needed) {
    int size = 1 << KeyColumns.bitsFor(needed + needed / 2 + 4);
    mask = size - 1;
    limit = size / 3 * 2;
    slots.clearInts(size);
    // The rows are read in order. Writing the slots at random on disk could take minutes.
    slots.pageInInsteadOf(rows);
    for (int first = 0; first < rows.size(); first += scratch.vectorRows) {
      int count = Math.min(scratch.vectorRows, rows.size() - first);
      Arrays.fill(scratch.hashes, 0, count, SecretHash.SEED);
      for (int column = 0; column < keyWidth; column++) {
        rows.read(column, first, count, scratch.values);
        SecretHash.extendAll(scratch.hashes, scratch.values, count);
      }
      touchSlots(scratch.hashes, count);
      insertDistinct(scratch.hashes, first, count);
    }
  }

  private void insertDistinct(long[] hashes, int firstRow, int count) {
    for (int i = 0; i < count; i++) {
      int slot = firstSlot((int) hashes[i]);
      while (slots.getInt(slot) != 0) {
        slot = (slot + 1) & mask;
      }
      slots.setInt(slot, ((int) hashes[i] & ~mask) | (firstRow + i + 1));
    }
  }

  @Override
  public void close() {
    slots.close();
  }
}
