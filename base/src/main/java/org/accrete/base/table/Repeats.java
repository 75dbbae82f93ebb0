package org.accrete.base.table;

import java.util.stream.IntStream;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Rows;
import org.accrete.base.memory.Span;

/** Finds the rows of a stretch that repeat an earlier one, with a hash table of row numbers. */
final class Repeats implements AutoCloseable {
  private final Rows rows;
  private final int[] columns;

  /** A slot holds a row's place in the stretch plus one, under the spare bits of its hash. */
  private final Span slots;

  private int start;
  private int mask;

  Repeats(Rows rows, Memory memory) {
    this.rows = rows;
    columns = IntStream.range(0, rows.width()).toArray();
    slots = new Span(memory);
  }

  /** Forgets the last stretch. The rows of this one must stay as they are while it is marked. */
  void begin(int firstRow, int endRow) {
    start = firstRow;
    mask = (1 << Math.min(30, Key.bitsFor(endRow - firstRow) + 2)) - 1;
    slots.clearInts(mask + 1);
  }

  /** Takes the stretch's next rows, and sets {@code marks[i]} for each that is a repeat. */
  void mark(int firstRow, long[] hashes, int count, long[] marks, long mark) {
    for (int i = 0; i < count; i++) {
      // Where the key is the whole row, bits of both halves are alike throughout a stretch.
      int hash = (int) (hashes[i] ^ (hashes[i] >>> 20));
      int entry = (hash & ~mask) | (firstRow - start + i + 1);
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
      if (((entry ^ other) & ~mask) == 0 && rows.agree(row(entry), row(other), columns)) {
        return false;
      }
    }
    slots.setInt(slot, entry);
    return true;
  }

  private int row(int entry) {
    return start + (entry & mask) - 1;
  }

  @Override
  public void close() {
    slots.close();
  }
}
