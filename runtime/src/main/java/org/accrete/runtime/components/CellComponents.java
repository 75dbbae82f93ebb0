package org.accrete.runtime.components;

import java.util.List;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.TableFile;

/**
 * The components of the whole graph of cells, found by union-find in one node's memory, and
 * numbered as {@link Relabelling} says. Any number of threads may read it.
 */
final class CellComponents implements AutoCloseable {
  /** So many steps towards the roots are taken side by side, so that their cache misses overlap. */
  private static final int STEPS_IN_BULK = 2;

  /**
   * At first a cell has the slot of a lesser cell of its component, or 0 or its own if it is the
   * least. In the end it has its component plus one, or 0 if it has no contact.
   */
  private final SparseInts cells;

  private final NativeArray parents;

  CellComponents(Memory memory, List<TableFile> contacts) {
    cells = new SparseInts(memory, contacts, 2);
    parents = cells.ints;
    int[] lefts = new int[RowList.BLOCK_ROWS];
    int[] rights = new int[RowList.BLOCK_ROWS];
    try {
      for (TableFile file : contacts) {
        file.cursor(HashRange.ALL)
            .drainTo((ends, count) -> {
              climb(ends[0], count, lefts);
              climb(ends[1], count, rights);
              unite(lefts, rights, count);
            });
      }
      number();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void climb(long[] from, int count, int[] slots) {
    cells.findSlots(from, count, slots);
    for (int step = 0; step < STEPS_IN_BULK; step++) {
      for (int i = 0; i < count; i++) {
        slots[i] = parentOf(slots[i]);
      }
    }
  }

  private int parentOf(int slot) {
    int parent = parents.getInt(slot);
    return parent | (slot & ((parent - 1) >> 31));
  }

  private void unite(int[] lefts, int[] rights, int count) {
    for (int i = 0; i < count; i++) {
      int left = rootOf(lefts[i]);
      int right = rootOf(rights[i]);
      parents.setInt(left, Math.min(left, right));
      parents.setInt(right, Math.min(left, right));
    }
  }

  /** It halves the path. */
  private int rootOf(int slot) {
    int at = slot;
    for (int parent; (parent = parentOf(at)) != at; ) {
      int grandparent = parentOf(parent);
      parents.setInt(at, grandparent);
      at = grandparent;
    }
    return at;
  }

  /** A cell's parent comes before it, and so has its component already. */
  private void number() {
    int components = 0;
    for (int slot = 1; slot < cells.slots(); slot++) {
      int parent = parents.getInt(slot);
      parents.setInt(slot, parent == slot ? ++components : parents.getInt(parent));
    }
  }

  /** Replaces cells by their components. Overwrites {@code found}. */
  void replace(long[] values, int count, int[] found) {
    cells.gather(values, count, found);
    for (int i = 0; i < count; i++) {
      long component = found[i] - 1L;
      values[i] = component & (Relabelling.alone(values[i]) | ~(component >> 63));
    }
  }

  @Override
  public void close() {
    cells.close();
  }
}
