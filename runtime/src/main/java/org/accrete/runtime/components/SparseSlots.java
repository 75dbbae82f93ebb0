package org.accrete.runtime.components;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;

/**
 * A slot for each of some numbers that lie in a few dense stretches of a wide range, as cells do.
 * Only the pages in use have slots, and their table is small enough to stay in the processor's
 * cache. The first page of slots stands for every unused page.
 */
final class SparseSlots implements AutoCloseable {
  private static final int PAGE_BITS = 12;
  static final int PAGE_SLOTS = 1 << PAGE_BITS;

  /** For each page of the range, and one more for all other numbers, its first slot. */
  private final NativeArray pages;

  /** For each page of slots, which page of the range it is. */
  private int[] pagesBySlot = new int[1];

  private final long least;
  private int lastPage;
  private int slots = PAGE_SLOTS;

  /** For numbers from the {@code least} on. */
  SparseSlots(Memory memory, long least) {
    this.least = least;
    pages = new NativeArray(memory);
  }

  /**
   * Gives slots to the numbers in the first columns of the files. It must be called before any is
   * found.
   */
  void add(List<TableFile> files, int columns) {
    long greatest =
        bounds(files, columns).mapToLong(Statistics.ColumnBounds::greatest).max().orElse(least);
    lastPage = Math.max(lastPage, Math.toIntExact(((greatest - least) >>> PAGE_BITS) + 1));
    pages.reserveInts(lastPage + 1);
    files.forEach(file -> markPages(file, columns));
  }

  /** The same for the first column of all the files at once. Slots then rise with the numbers. */
  void addInOrder(List<TableFile> files) {
    add(files, 1);
    for (int page = 0, used = 0; page < lastPage; page++) {
      if (pages.getInt(page) > 0) {
        pagesBySlot[++used] = page;
        pages.setInt(page, used << PAGE_BITS);
      }
    }
  }

  static Stream<Statistics.ColumnBounds> bounds(List<TableFile> files, int columns) {
    return files.stream()
        .flatMap(file ->
            IntStream.range(0, columns).mapToObj(column -> file.bounds(column, 0, file.rows())));
  }

  private void markPages(TableFile file, int columns) {
    file.cursor(HashRange.ALL)
        .drainTo((rows, count) -> {
          for (int column = 0; column < columns; column++) {
            markPages(rows[column], count);
          }
        });
  }

  private void markPages(long[] numbers, int count) {
    for (int i = 0; i < count; i++) {
      int page = (int) Objects.checkIndex((numbers[i] - least) >>> PAGE_BITS, lastPage);
      if (pages.getInt(page) == 0) {
        pages.setInt(page, slots);
        if (slots >> PAGE_BITS == pagesBySlot.length) {
          pagesBySlot = Arrays.copyOf(pagesBySlot, 2 * pagesBySlot.length);
        }
        pagesBySlot[slots >> PAGE_BITS] = page;
        slots = Math.addExact(slots, PAGE_SLOTS);
      }
    }
  }

  /** The first slot of each page that is in use, in the order of their numbers. */
  IntStream pagesInOrder() {
    return IntStream.range(0, lastPage).map(pages::getInt).filter(first -> first > 0);
  }

  int slots() {
    return slots;
  }

  /** No number of the files has a slot in the first page. */
  void findSlots(long[] numbers, int count, int[] found) {
    for (int i = 0; i < count; i++) {
      found[i] = (int) Math.min(lastPage, (numbers[i] - least) >>> PAGE_BITS);
    }
    pages.gatherInts(found, count, found);
    for (int i = 0; i < count; i++) {
      found[i] += (int) (numbers[i] - least) & (PAGE_SLOTS - 1);
    }
  }

  /** The same, and says whether all the numbers have slots of their own. */
  boolean findAll(long[] numbers, int count, int[] found) {
    findSlots(numbers, count, found);
    int lacking = 0;
    for (int i = 0; i < count; i++) {
      lacking |= found[i] - PAGE_SLOTS;
    }
    return lacking >= 0;
  }

  /** How far the slot's number is from the least. Slots follow the order in which files came. */
  long offsetOf(int slot) {
    return (long) pagesBySlot[slot >> PAGE_BITS] << PAGE_BITS | (slot & (PAGE_SLOTS - 1));
  }

  @Override
  public void close() {
    pages.close();
  }
}
