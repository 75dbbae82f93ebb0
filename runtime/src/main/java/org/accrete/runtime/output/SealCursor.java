package org.accrete.runtime.output;

import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Window;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Seal}'s reduction or window to a partition's rows as they are read, for a writer
 * that works in steps.
 */
public final class SealCursor implements RowCursor, AutoCloseable {
  private final RowCursor source;
  private final @Nullable WindowSorter sorter;
  private final @Nullable GroupAggregator aggregator;
  private final RowList.Sink sink;
  private final Rows results;
  private final long[][] block;
  private final int blockRows;
  private RowCursor unread;
  private boolean hasEnded;

  /** For rows that are distinct, and in the order of the seal's key. */
  public SealCursor(Store store, RowCursor rows, int partition, RunContext context) {
    Seal seal = store.seal().orElseThrow();
    blockRows = Math.clamp(rows.remaining(), 1, RowList.BLOCK_ROWS);
    block = new long[rows.width()][blockRows];
    results = new Rows(context.memory(), store.sealedTypes().size());
    unread = RowCursor.of(results);
    sorter = seal.window().map(each -> new WindowSorter(store.types(), each, context)).orElse(null);
    try {
      source = sorter == null ? rows : sorter.reordered(rows);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    aggregator =
        seal.reduction()
            .map(each -> new GroupAggregator(each, rows.width(), partition, results))
            .orElse(null);
    if (seal.window().orElse(null) instanceof Window.RunningTotal total) {
      sink = new RunningTotals(total, results::append);
    } else {
      sink = aggregator == null ? results::append : aggregator;
    }
  }

  @Override
  public int width() {
    return results.width();
  }

  @Override
  public long remaining() {
    return unread.remaining() + (hasEnded ? 0 : source.remaining() + RowList.BLOCK_ROWS);
  }

  @Override
  public int read(long[][] into, int at, int limit) {
    while (unread.remaining() == 0 && !hasEnded) {
      results.truncate(0);
      int count = source.fill(block, 0, blockRows);
      sink.add(block, count);
      hasEnded = count < blockRows;
      if (hasEnded && aggregator != null) {
        aggregator.finish();
      }
      unread = RowCursor.of(results);
    }
    return unread.read(into, at, Math.min(limit, RowList.BLOCK_ROWS));
  }

  @Override
  public void close() {
    results.close();
    if (sorter != null) {
      sorter.close();
    }
  }
}
