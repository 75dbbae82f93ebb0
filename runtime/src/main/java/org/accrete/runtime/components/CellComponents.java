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
  private interface SlotRange {
    void accept(int from, int to);
  }

  /**
   * At first a cell has the slot of a lesser cell of its component, or 0 if it is the least. In the
   * end it has its component plus one, or 0 if it has no contact.
   */
  private final NativeArray parents;

  private final SparseSlots cells;
  private int components;

  CellComponents(Memory memory, List<TableFile> contacts) {
    cells = new SparseSlots(memory, contacts, 2);
    parents = new NativeArray(memory);
    int[] lefts = new int[RowList.BLOCK_ROWS];
    int[] rights = new int[RowList.BLOCK_ROWS];
    int[] spare = new int[RowList.BLOCK_ROWS];
    try {
      parents.reserveInts(cells.slots());
      for (TableFile file : contacts) {
        file.cursor(HashRange.ALL)
            .drainTo((ends, count) -> {
              cells.findSlots(ends[0], count, lefts);
              cells.findSlots(ends[1], count, rights);
              unite(lefts, rights, count, spare);
            });
      }
      forEachBlock(spare, this::pointAtRoots);
      forEachBlock(spare, this::number);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * Rem's algorithm with splicing. All the pairs take each step side by side, so that their cache
   * misses overlap. Invariant: the parents and the pairs that are left connect just the cells that
   * the contacts so far do.
   */
  private void unite(int[] lessers, int[] greaters, int count, int[] spare) {
    for (int left = count; (left = orderPairs(lessers, greaters, left)) > 0; ) {
      parents.gatherInts(greaters, left, spare);
      splice(lessers, greaters, left);
    }
  }

  /** Drops the pairs of a cell with itself, and says how many are left. */
  private static int orderPairs(int[] lessers, int[] greaters, int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int difference = greaters[i] - lessers[i];
      int swap = difference & (difference >> 31);
      lessers[left] = lessers[i] + swap;
      greaters[left] = greaters[i] - swap;
      left += (difference | -difference) >>> 31;
    }
    return left;
  }

  /** The greater cell keeps the lesser of its parent and its partner, which are the next pair. */
  private void splice(int[] lessers, int[] greaters, int count) {
    for (int i = 0; i < count; i++) {
      int parent = parents.getInt(greaters[i]);
      int other = parent | (lessers[i] & ((parent - 1) >> 31));
      int difference = other - lessers[i];
      parents.setInt(greaters[i], lessers[i] + (difference & (difference >> 31)));
      greaters[i] = other;
    }
  }

  /** Goes through all the slots in order, and first brings each block's parents into the cache. */
  private void forEachBlock(int[] spare, SlotRange action) {
    for (int from = 1, count; from < cells.slots(); from += count) {
      count = Math.min(spare.length, cells.slots() - from);
      for (int i = 0; i < count; i++) {
        spare[i] = from + i;
      }
      parents.gatherInts(spare, count, spare);
      parents.gatherInts(spare, count, spare);
      action.accept(from, from + count);
    }
  }

  /** A cell's parent comes before it. A root that has a child comes to point at itself. */
  private void pointAtRoots(int from, int to) {
    for (int slot = from; slot < to; slot++) {
      int parent = parents.getInt(slot);
      int above = parents.getInt(parent);
      int root = above | (parent & ((above - 1) >> 31));
      parents.setInt(parent, root);
      parents.setInt(slot, root);
    }
  }

  private void number(int from, int to) {
    for (int slot = from; slot < to; slot++) {
      int root = parents.getInt(slot);
      parents.setInt(slot, root == slot ? ++components : parents.getInt(root));
    }
  }

  /** How many components have contacts. */
  int count() {
    return components;
  }

  /** At least the cells that have contacts. */
  int slots() {
    return cells.slots();
  }

  /** Replaces cells by their components. Overwrites {@code found}. */
  void replace(long[] values, int count, int[] found) {
    cells.findSlots(values, count, found);
    parents.gatherInts(found, count, found);
    for (int i = 0; i < count; i++) {
      long component = found[i] - 1L;
      values[i] = component & (Relabelling.alone(values[i]) | ~(component >> 63));
    }
  }

  @Override
  public void close() {
    cells.close();
    parents.close();
  }
}
