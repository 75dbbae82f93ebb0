package org.accrete.base.table;

import java.util.stream.IntStream;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Span;

/** Finds the rows of a tray that repeat an earlier one, with a hash table of row numbers. */
final class Repeats implements AutoCloseable {
  private final Tray tray;
  private final int[] columns;

  /** A slot holds a row's number plus one, under the spare bits of its hash. */
  private final Span slots;

  private int mask;

  Repeats(Tray tray, int width, Memory memory) {
    this.tray = tray;
    columns = IntStream.range(0, width).toArray();
    slots = new Span(memory);
  }

  /** Starts afresh, for a tray that will hold this many rows. */
  void clear(int rows) {
    mask = (1 << Math.min(30, Key.bitsFor(rows) + 2)) - 1;
    slots.clearInts(mask + 1);
  }

  /** Takes the rows that were last added, and sets {@code marks[i]} for each that is a repeat. */
  void mark(long[] hashes, int count, long[] marks, long mark) {
    int first = tray.size() - count;
    for (int i = 0; i < count; i++) {
      // Where the key is the whole row, bits of both halves are alike throughout a tray.
      int hash = (int) (hashes[i] ^ (hashes[i] >>> 20));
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
          && tray.agree((entry & mask) - 1, (other & mask) - 1, columns)) {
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
