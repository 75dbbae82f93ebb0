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
final class CellComponents implements BroadcastRead.Reader {
  /** The first files touch nearly every page, and so little more room spares copying them all. */
  private static final int SLOTS_PER_SPARE = 16;

  /**
   * At first a cell has a lesser slot of its component, or 0 if it has the least. In the end it has
   * the complement of its component, or 0 if it has no contact.
   */
  private final NativeArray parents;

  private final SparseSlots cells;
  private int capacity;
  private int components;

  CellComponents(Memory memory) {
    cells = new SparseSlots(memory, Relabelling.FIRST_CELL);
    parents = new NativeArray(memory);
  }

  @Override
  public void add(List<TableFile> contacts) {
    cells.add(contacts, 2);
    if (cells.slots() > capacity) {
      capacity = cells.slots() + cells.slots() / SLOTS_PER_SPARE;
      parents.reserveInts(capacity);
    }
    int[] lefts = new int[RowList.BLOCK_ROWS];
    int[] rights = new int[RowList.BLOCK_ROWS];
    int[] spare = new int[RowList.BLOCK_ROWS];
    for (TableFile file : contacts) {
      file.cursor(HashRange.ALL)
          .drainTo((ends, count) -> {
            cells.findSlots(ends[0], count, lefts);
            cells.findSlots(ends[1], count, rights);
            unite(lefts, rights, count, spare);
          });
    }
  }

  /**
   * Slots follow the order in which this node got the parts, but components are numbered alike on
   * all.
   */
  @Override
  public void finish() {
    int[] spare = new int[SparseSlots.PAGE_SLOTS];
    for (int first = spare.length; first < cells.slots(); first += spare.length) {
      prefetchParents(first, spare);
      pointAtRoots(first, first + spare.length);
    }
    cells
        .pagesInOrder()
        .forEach(first -> {
          prefetchParents(first, spare);
          number(first, first + spare.length);
        });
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

  private void prefetchParents(int first, int[] spare) {
    for (int i = 0; i < spare.length; i++) {
      spare[i] = Math.max(0, parents.getInt(first + i));
    }
    parents.gatherInts(spare, spare.length, spare);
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

  /** A root takes its number when the first cell of its component is met. */
  private void number(int from, int to) {
    for (int slot = from; slot < to; slot++) {
      int root = parents.getInt(slot);
      if (root > 0) {
        if (parents.getInt(root) > 0) {
          parents.setInt(root, ~components++);
        }
        parents.setInt(slot, parents.getInt(root));
      }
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
      long component = ~found[i];
      values[i] = component & (Relabelling.alone(values[i]) | ~(component >> 63));
    }
  }

  @Override
  public void close() {
    cells.close();
    parents.close();
  }
}
