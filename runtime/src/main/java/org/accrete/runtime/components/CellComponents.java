package org.accrete.runtime.components;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.query.Cancellation;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.TableFile;

/**
 * The components of the whole graph of cells, found by union-find in one node's memory, and
 * numbered as {@link Relabelling} says. Any number of threads may read it.
 *
 * <p>A cell's parent is a greater cell. Cells are numbered as they begin, and most contacts are
 * made when a later cell reaches an earlier one's centre. A file lists those in the order of the
 * earlier cells, so most contacts only fill the next entry of an array.
 */
final class CellComponents implements BroadcastRead.Reader {
  /** So many files touch nearly every page, and a little more room spares copying them all. */
  static final int FIRST_FILES = 16;

  private static final int SLOTS_PER_SPARE = 16;

  /**
   * At first a cell has the slot of a greater cell of its component, or 0 if it is the greatest. In
   * the end it has the complement of its component, or 0 if it has no contact.
   */
  private final NativeArray parents;

  private final SparseSlots cells;
  private final List<TableFile> waiting = new ArrayList<>();
  private int capacity;
  private int components;

  CellComponents(Memory memory) {
    cells = new SparseSlots(memory, Relabelling.FIRST_CELL);
    parents = new NativeArray(memory);
  }

  @Override
  public boolean add(List<TableFile> contacts) {
    waiting.addAll(contacts);
    if (capacity > 0 || waiting.size() >= FIRST_FILES) {
      uniteWaiting();
    }
    return waiting.isEmpty();
  }

  @Override
  public void finish() {
    uniteWaiting();
    int[] spare = new int[SparseSlots.PAGE_SLOTS];
    int[] pages = cells.pagesInOrder().toArray();
    for (int page = pages.length - 1; page >= 0; page--) {
      Cancellation.check();
      prefetchParents(pages[page], spare);
      number(pages[page], pages[page] + spare.length);
    }
  }

  private void uniteWaiting() {
    if (capacity == 0) {
      makeRoom(waiting.subList(0, Math.min(waiting.size(), FIRST_FILES)));
    }
    int[] lefts = new int[RowList.BLOCK_ROWS];
    int[] rights = new int[RowList.BLOCK_ROWS];
    int[] spare = new int[RowList.BLOCK_ROWS];
    for (TableFile file : waiting) {
      file.cursor(HashRange.ALL)
          .drainTo((ends, count) -> {
            while (!cells.findAll(ends[0], count, lefts)
                || !cells.findAll(ends[1], count, rights)) {
              makeRoom(List.of(file));
            }
            unite(lefts, rights, count, spare);
          });
    }
    waiting.clear();
  }

  private void makeRoom(List<TableFile> contacts) {
    cells.add(contacts, 2);
    if (cells.slots() > capacity) {
      capacity = cells.slots() + cells.slots() / SLOTS_PER_SPARE;
      parents.reserveInts(capacity);
    }
  }

  /**
   * Rem's algorithm with splicing. All the pairs take each step side by side, so that their cache
   * misses overlap. Invariant: the parents and the pairs that are left connect just the cells that
   * the contacts so far do.
   */
  private void unite(int[] lessers, int[] greaters, int count, int[] spare) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      left += putInOrder(lessers[i], greaters[i], lessers, greaters, left);
    }
    while (left > 0) {
      parents.gatherInts(lessers, left, spare);
      left = splice(lessers, greaters, left);
    }
  }

  /**
   * The lesser cell keeps the greater of its parent and its partner, which are the next pair. Says
   * how many pairs are left.
   */
  private int splice(int[] lessers, int[] greaters, int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int child = lessers[i];
      int partner = greaters[i];
      int parent = parents.getInt(child);
      int other = parent | (partner & ((parent - 1) >> 31));
      int isPair = putInOrder(other, partner, lessers, greaters, left);
      parents.setInt(child, greaters[left]);
      left += isPair;
    }
    return left;
  }

  /** Writes a pair of slots at a place, and gives 1 unless they are the same. */
  private int putInOrder(int one, int other, int[] lessers, int[] greaters, int at) {
    int difference = other - one;
    int swap = difference & (int) ((cells.offsetOf(other) - cells.offsetOf(one)) >> 63);
    lessers[at] = one + swap;
    greaters[at] = other - swap;
    return (difference | -difference) >>> 31;
  }

  private void prefetchParents(int first, int[] spare) {
    for (int i = 0; i < spare.length; i++) {
      spare[i] = parents.getInt(first + i);
    }
    parents.gatherInts(spare, spare.length, spare);
  }

  /**
   * All greater cells have been passed, so a parent has its number unless it is a root. That takes
   * one at its component's second cell, which is the same on every node.
   */
  private void number(int from, int to) {
    for (int slot = to - 1; slot >= from; slot--) {
      int parent = parents.getInt(slot);
      int found = parents.getInt(parent);
      if (found == 0 && parent != 0) {
        found = ~components++;
        parents.setInt(parent, found);
      }
      parents.setInt(slot, found);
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
