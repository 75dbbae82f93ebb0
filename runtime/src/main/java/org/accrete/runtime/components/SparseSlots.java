package org.accrete.runtime.components;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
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

  /** For each page of the range, and one more for all other numbers, its first slot. */
  private final NativeArray pages;

  private final long least;
  private final int lastPage;
  private int slots = 1 << PAGE_BITS;

  /** For the numbers in the first columns of the files. */
  SparseSlots(Memory memory, List<TableFile> files, int columns) {
    Statistics.ColumnBounds range =
        files.stream()
            .flatMap(file ->
                IntStream.range(0, columns).mapToObj(column -> file.bounds(column, 0, file.rows())))
            .reduce(Statistics.ColumnBounds::union)
            .orElse(new Statistics.ColumnBounds(0, 0));
    least = range.least();
    lastPage = Math.toIntExact(((range.greatest() - least) >>> PAGE_BITS) + 1);

    pages = new NativeArray(memory);
    try {
      pages.reserveInts(lastPage + 1);
      files.forEach(file -> markPages(file, columns));
      placePages();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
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
      pages.setInt((int) Objects.checkIndex((numbers[i] - least) >>> PAGE_BITS, lastPage), 1);
    }
  }

  private void placePages() {
    for (int page = 0; page < lastPage; page++) {
      if (pages.getInt(page) != 0) {
        pages.setInt(page, slots);
        slots = Math.addExact(slots, 1 << PAGE_BITS);
      }
    }
  }

  int slots() {
    return slots;
  }

  /** A greater number of the files has a greater slot, and none has slot 0. */
  void findSlots(long[] numbers, int count, int[] found) {
    for (int i = 0; i < count; i++) {
      found[i] = (int) Math.min(lastPage, (numbers[i] - least) >>> PAGE_BITS);
    }
    pages.gatherInts(found, count, found);
    for (int i = 0; i < count; i++) {
      found[i] += (int) (numbers[i] - least) & ((1 << PAGE_BITS) - 1);
    }
  }

  @Override
  public void close() {

    pages.close();
  }
}
