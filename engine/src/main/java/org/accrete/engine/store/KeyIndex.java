package org.accrete.engine.store;

import org.accrete.base.memory.Rows;
import org.accrete.base.memory.Words;
import org.accrete.base.table.Key;

/**
 * Finds a row by its leading columns, with open addressing.
 *
 * <p>A slot is one int: the row's number plus one in the bits that address the table, and more of
 * the key's hash in the rest. So the index costs 6 to 12 bytes a row, rarely reads a row that does
 * not match, and leaves the rows where they are when it grows.
 */
final class KeyIndex implements AutoCloseable {
  static final int ABSENT = -1;

  private final Rows rows;
  private final Key key;
  private final int keyWidth;
  private final Scratch scratch;
  private final Words slots;
  private int mask = -1;
  private int limit;

  /**
   * Holds the result of reads that are made only to warm the cache, so that they are not elided.
   */
  @SuppressWarnings("unused")
  private long touched;

  KeyIndex(Rows rows, Key key, Scratch scratch) {
    this.rows = rows;
    this.key = key;
    this.keyWidth = key.columns().length;
    this.scratch = scratch;
    this.slots = new Words(scratch.memory);
  }

  /**
   * Gives each key's row. A key that was absent gets a row, of which only the key is filled in, and
   * is given as the complement of its number.
   */
  void findOrAdd(long[][] keys, int count, int[] found) {
    if (rows.size() + count > limit) {
      grow(rows.size() + count);
    }
    long[] hashes = prefetch(keys, count, found);
    for (int i = 0; i < count; i++) {
      int hash = (int) hashes[i];
      int row = probe(hash, keys, i);
      if (row < 0) {
        int slot = ~row;
        row = rows.extend(1);
        for (int column = 0; column < keyWidth; column++) {
          rows.set(row, column, keys[column][i]);
        }
        slots.setInt(slot, (hash & ~mask) | (row + 1));
        row = ~row;
      }
      found[i] = row;
    }
  }

  /** Gives each key's row, or {@link #ABSENT}. */
  void find(long[][] keys, int count, int[] found) {
    long[] hashes = prefetch(keys, count, found);
    for (int i = 0; i < count; i++) {
      found[i] = rows.size() == 0 ? ABSENT : Math.max(ABSENT, probe((int) hashes[i], keys, i));
    }
  }

  /** Returns the key's row, or the complement of the free slot where it belongs. */
  private int probe(int hash, long[][] keys, int i) {
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int entry = slots.getInt(slot);
      if (entry == 0) {
        return ~slot;
      } else if (((entry ^ hash) & ~mask) == 0 && holds((entry & mask) - 1, keys, i)) {
        return (entry & mask) - 1;
      }
    }
  }

  private boolean holds(int row, long[][] keys, int i) {
    for (int column = 0; column < keyWidth; column++) {
      if (rows.get(row, column) != keys[column][i]) {
        return false;
      }
    }
    return true;
  }

  /** Hashes the keys and reads what probing will, without branches, so that the misses overlap. */
  private long[] prefetch(long[][] keys, int count, int[] likely) {
    long[] hashes = scratch.hashes;
    key.hashAll(keys, count, hashes);
    if (rows.size() > scratch.vectorRows && rows.width() > 0) {
      for (int i = 0; i < count; i++) {
        int hash = (int) hashes[i];
        int entry = slots.getInt(hash & mask);
        int matches = (int) ((Integer.toUnsignedLong((entry ^ hash) & ~mask) - 1) >> 63);
        likely[i] = Math.max(0, (entry & mask & matches) - 1);
      }
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += rows.get(likely[i], 0);
      }
      touched = sum;
    }
    return hashes;
  }

  private void grow(int needed) {
    int size = 1 << Key.bitsFor(needed + needed / 2 + 2);
    mask = size - 1;
    limit = size / 3 * 2;
    slots.clearInts(size);
    long[] hashes = scratch.hashes;
    for (int first = 0; first < rows.size(); first += hashes.length) {
      int count = Math.min(hashes.length, rows.size() - first);
      long sum = 0;
      for (int i = 0; i < count; i++) {
        hashes[i] = key.hash(rows, first + i);
        sum += slots.getInt(hashes[i] & mask);
      }
      touched = sum;
      for (int i = 0; i < count; i++) {
        int slot = (int) hashes[i] & mask;
        while (slots.getInt(slot) != 0) {
          slot = (slot + 1) & mask;
        }
        slots.setInt(slot, ((int) hashes[i] & ~mask) | (first + i + 1));
      }
    }
  }

  @Override
  public void close() {
    slots.close();
  }
}
