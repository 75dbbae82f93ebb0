package org.accrete.core.table;

import org.jspecify.annotations.Nullable;

/**
 * Reads {@link ColumnPages} in order. A few bins at a time are fetched from all the pages and
 * sorted in the processor's cache. A bin that is too large for that, such as a hub's, is copied to
 * pages of its own and binned again.
 */
final class BinCursor implements RowCursor, AutoCloseable {
  /** Small bins are sorted together, up to this share of a batch. */
  private static final int BATCH_SHARE = 2;

  private final ColumnPages pages;
  private final RowOrder order;
  private final int firstLevel;
  private final BatchSorter batch;
  private @Nullable BinnedPages binned;
  private @Nullable BinCursor largeBin;

  /** The next bin or, if all the rows are equal, the next page. */
  private int next;

  private long unloaded;
  private long remaining;

  /** It takes over scratch pages. The rows must agree at all levels before the given one. */
  BinCursor(ColumnPages pages, RowOrder order, int firstLevel, BatchSorter batch) {
    this.pages = pages;
    this.order = order;
    this.firstLevel = firstLevel;
    this.batch = batch;
    unloaded = pages.rows();
    remaining = unloaded;
  }

  @Override
  public int width() {
    return pages.width;
  }

  @Override
  public long remaining() {
    return remaining;
  }

  @Override
  public int read(long[][] into, int at, int limit) {
    if (batch.remaining() == 0 && unloaded > 0) {
      loadBatch();
    }
    int count = batch.read(into, at, limit);
    remaining -= count;
    return count;
  }

  private void loadBatch() {
    if (binned == null && pages.pages() > 1) {
      binned = new BinnedPages(pages, order, firstLevel, batch.rows);
    }
    if (binned == null) {
      sort(loadPage(0), firstLevel);
    } else if (binned.level() == order.levels()) {
      batch.accept(loadPage(next++));
    } else {
      loadBins(binned);
    }
    unloaded -= batch.remaining();
  }

  private int loadPage(int page) {
    for (int column = 0; column < pages.width; column++) {
      pages.column(page, column).read(0, pages.rowsIn(page), batch.rows.columns[column], 0);
    }
    return pages.rowsIn(page);
  }

  private void loadBins(BinnedPages bins) {
    while (largeBin == null && bins.size(next) == 0) {
      next++;
    }
    if (largeBin == null && bins.size(next) > batch.rows.capacity()) {
      largeBin = new BinCursor(bins.extract(next++), order, bins.level(), batch);
    }
    if (largeBin != null) {
      largeBin.loadBatch();
      if (largeBin.unloaded == 0) {
        largeBin.close();
        largeBin = null;
      }
      return;
    }
    int first = next++;
    long rows = bins.size(first);
    while (next < bins.bins() && rows + bins.size(next) <= batch.rows.capacity() / BATCH_SHARE) {
      rows += bins.size(next++);
    }
    sort(bins.fetch(first, next), bins.level());
  }

  private void sort(int rows, int level) {
    order.key.hashAll(batch.rows.columns, rows, batch.rows.hashes);
    batch.sort(rows, level);
  }

  @Override
  public void close() {
    if (largeBin != null) {
      largeBin.close();
    }
    if (pages.isScratch) {
      pages.close();
    }
  }
}
