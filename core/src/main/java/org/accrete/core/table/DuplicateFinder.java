package org.accrete.core.table;

import java.util.stream.IntStream;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;

/** Finds the rows of a sort buffer that repeat an earlier one, with a hash table of row numbers. */
final class DuplicateFinder implements AutoCloseable {
  private final CountingSortBuffer sortBuffer;
  private final int[] columns;

  /** A slot holds a row's number plus one, under the spare bits of its hash. */
  private final NativeArray slots;

  private int mask;

  DuplicateFinder(CountingSortBuffer sortBuffer, int width, Memory memory) {
    this.sortBuffer = sortBuffer;
    columns = IntStream.range(0, width).toArray();
    slots = new NativeArray(memory);
  }

  /** Starts afresh, for a sort buffer that will hold this many rows. */
  void clear(int rows) {
    mask = (1 << Math.min(30, KeyColumns.bitsFor(rows) + 2)) - 1;
    slots.clearInts(mask + 1);
  }

  /**
   * Takes the {@code SecretHash}es of the rows that were last added, and sets {@code marks[i]} for
   * each that is a repeat.
   */
  void mark(long[] hashes, int count, long[] marks, long mark) {
    int first = sortBuffer.size() - count;
    for (int i = 0; i < count; i++) {
      int hash = (int) hashes[i];
      int entry = (hash & ~mask) | (first + i + 1);
      if (slots.getInt(hash & mask) == 0) {
        slots.setInt(hash & mask, entry);
      } else if (!add(entry, hash & mask)) {
        marks[i] = mark;
      }
    }
  }

  private boolean add(int entry, int home) {
    int slot = home;
    for (int other; (other = slots.getInt(slot)) != 0; slot = (slot + 1) & mask) {
      if (((entry ^ other) & ~mask) == 0
          && sortBuffer.agree((entry & mask) - 1, (other & mask) - 1, columns)) {
        return false;
      }
    }
    slots.setInt(slot, entry);
    return true;
  }

  @Override
  public void close() {
    slots.close();
  }
}
