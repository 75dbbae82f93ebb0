package org.accrete.core.table;

import java.util.Arrays;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.query.Cancellation;

/**
 * {@link ColumnPages} that have each been rearranged in place, into bins that divide the range of
 * sort keys evenly. It borrows a batch's arrays to work in.
 */
final class BinnedPages {
  private static final int USUAL_BIN_BITS = 10;

  /** As few as half of the bins may be used, and one that outgrows a page is binned again. */
  private static final int MOST_PAGES_IN_USUAL_BINS = 448;

  private static final int PAGES_TOUCHED = 16;

  final ColumnPages pages;
  private final RowOrder order;
  private final RowBatch room;
  private final int binBits;

  /** For each page, where each bin starts, and where the last one ends. */
  private final char[][] starts;

  private final long[] sizes;
  private int level;

  /** The rows must agree at all levels before the given one. */
  BinnedPages(ColumnPages pages, RowOrder order, int firstLevel, RowBatch room) {
    this.pages = pages;
    this.order = order;
    this.room = room;
    int mostBits = USUAL_BIN_BITS + (pages.pages() > MOST_PAGES_IN_USUAL_BINS ? 1 : 0);
    binBits = Math.clamp(KeyColumns.bitsFor(pages.pageRows) - 4L, 2, mostBits);
    starts = new char[pages.pages()][bins() + 1];
    sizes = new long[bins()];
    ValueRange range = new ValueRange();
    for (level = firstLevel; level < order.levels(); level++) {
      range.clear();
      for (int page = 0; page < starts.length; page++) {
        range.widen(sortKeys(page), 0, pages.rowsIn(page));
      }
      if (range.span() != 0) {
        rearrange(range);
        return;
      }
    }
  }

  int bins() {
    return 1 << binBits;
  }

  /** The first level at which the rows differ. If it is past the last, nothing was binned. */
  int level() {
    return level;
  }

  long size(int bin) {
    return sizes[bin];
  }

  /** Copies the rows of some bins to the batch, and says how many they are. */
  int fetch(int firstBin, int endBin) {
    int rows = 0;
    for (int page = 0; page < starts.length; page++) {
      if (page % PAGES_TOUCHED == 0) {
        touch(page, Math.min(starts.length, page + PAGES_TOUCHED), firstBin, endBin);
      }
      rows += fetch(page, firstBin, endBin, rows);
    }
    return rows;
  }

  /**
   * Copies a bin's rows to pages of their own, which the caller must close. No earlier bin can be
   * read afterwards: scratch pages that are mostly spent shrink, so that a hub is not held once
   * more each time that it is binned.
   */
  ColumnPages extract(int bin) {
    ColumnPages extracted = pages.newScratch();
    try {
      for (int page = 0; page < starts.length; page++) {
        Cancellation.check();
        int rows = fetch(page, bin, bin + 1, 0);
        if (pages.isScratch && 2 * starts[page][bin + 1] > starts[page][bins()]) {
          dropBefore(page, bin + 1);
        }
        extracted.append(room.columns, rows);
      }
    } catch (RuntimeException e) {
      extracted.close();
      throw e;
    }
    return extracted;
  }

  private int fetch(int page, int firstBin, int endBin, int at) {
    int rows = starts[page][endBin] - starts[page][firstBin];
    for (int column = 0; column < pages.width; column++) {
      pages.column(page, column).read(starts[page][firstBin], rows, room.columns[column], at);
    }
    return rows;
  }

  /**
   * Pieces are too short for the processor to read ahead in, so their cache misses must overlap.
   */
  private void touch(int firstPage, int endPage, int firstBin, int endBin) {
    for (int page = firstPage; page < endPage; page++) {
      int first = starts[page][firstBin];
      for (int column = 0; column < pages.width; column++) {
        pages.column(page, column).prefetch(first, starts[page][endBin] - first);
      }
    }
  }

  private void dropBefore(int page, int firstBin) {
    int dropped = starts[page][firstBin];
    int left = starts[page][bins()] - dropped;
    for (int column = 0; column < pages.width; column++) {
      NarrowArray values = pages.column(page, column);
      values.read(dropped, left, room.hashes, 0);
      values.close();
      values.append(room.hashes, 0, left, left);
    }
    for (int bin = 0; bin <= bins(); bin++) {
      starts[page][bin] = (char) Math.max(0, starts[page][bin] - dropped);
    }
  }

  private long[] sortKeys(int page) {
    Cancellation.check();
    int rows = pages.rowsIn(page);
    if (order.column(level) == RowOrder.HASH) {
      for (int column : order.key.columns()) {
        pages.column(page, column).read(0, rows, room.columns[column], 0);
      }
      order.key.hashAll(room.columns, rows, room.hashes);
    } else {
      pages.column(page, order.column(level)).read(0, rows, room.hashes, 0);
    }
    order.toSortKeys(level, room.hashes, 0, rows);
    return room.hashes;
  }

  private void rearrange(ValueRange range) {
    SymbolRanks ranks = order.ranks();
    for (int page = 0; order.needsRanks(level) && page < starts.length; page++) {
      ranks.add(sortKeys(page), 0, pages.rowsIn(page));
      range.set(0, ranks.size() - 1L);
    }
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(range.span()) - binBits);
    int[] rowOfPlace = new int[pages.pageRows];
    int[] next = new int[bins()];
    for (int page = 0; page < starts.length; page++) {
      int rows = pages.rowsIn(page);
      long[] keys = sortKeys(page);
      if (order.needsRanks(level)) {
        ranks.replace(keys, 0, rows);
      }
      Arrays.fill(next, 0);
      count(keys, rows, range.least, shift, next);
      startBins(starts[page], next);
      place(keys, rows, range.least, shift, next, rowOfPlace);
      for (int column = 0; column < pages.width; column++) {
        pages.column(page, column).read(0, rows, room.columns[0], 0);
        SelectionVectors.gather(room.columns[0], rowOfPlace, rows, keys);
        pages.column(page, column).rearrange(keys);
      }
    }
  }

  private static void count(long[] keys, int rows, long least, int shift, int[] counts) {
    for (int row = 0; row < rows; row++) {
      counts[(int) ((keys[row] - least) >>> shift)]++;
    }
  }

  /** Turns a page's counts into the places where its bins start. */
  private void startBins(char[] ofPage, int[] counts) {
    for (int bin = 0; bin < counts.length; bin++) {
      sizes[bin] += counts[bin];
      ofPage[bin + 1] = (char) (ofPage[bin] + counts[bin]);
      counts[bin] = ofPage[bin];
    }
  }

  private static void place(
      long[] keys, int rows, long least, int shift, int[] next, int[] rowOfPlace) {
    for (int row = 0; row < rows; row++) {
      rowOfPlace[next[(int) ((keys[row] - least) >>> shift)]++] = row;
    }
  }
}
