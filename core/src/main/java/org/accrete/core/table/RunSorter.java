package org.accrete.core.table;

import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.RowList;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows off the heap, and gives them back in the {@link RowOrder}. Adding only copies, so a
 * worker can afford it, and another thread may then sort. It reads its memory at random, so rows
 * that do not fit there should be sorted in several runs and merged.
 */
public final class RunSorter implements RowList, RowList.Sink, AutoCloseable {
  private final RunSchema schema;
  private final RunContext context;
  private final ColumnPages pages;
  private @Nullable BinCursor bins;

  public RunSorter(RunSchema schema, RunContext context) {
    this.schema = schema;
    this.context = context;
    pages =
        new ColumnPages(
            schema.width(), context.limits().batchRows(schema.width()), context.memory());
  }

  @Override
  public void add(long[][] columns, int count) {
    endCursor();
    if (count > Integer.MAX_VALUE - size()) {
      throw MemoryExhausted.ofRows();
    }
    pages.append(columns, count);
  }

  @Override
  public int size() {
    return (int) pages.rows();
  }

  @Override
  public int width() {
    return schema.width();
  }

  /** Sorting changes the rows' numbers, so this may not be called while a cursor is being read. */
  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    pages.read(column, firstRow, count, out);
  }

  @Override
  public long bytes() {
    return pages.rows() * schema.width() * Long.BYTES;
  }

  /** Of the {@link #bytes}, those that it holds. Narrow values take fewer. */
  public long heldBytes() {
    return pages.bytes();
  }

  /** The rows in order. The cursor ends its life when rows are added, or sorted again. */
  public RowCursor sorted(RowMerge merge) {
    endCursor();
    RowOrder order = new RowOrder(schema, context.symbols());
    int capacity = Math.clamp(pages.rows(), 1, pages.pageRows);
    bins = new BinCursor(pages, order, 0, new BatchSorter(order, schema.width(), capacity));
    return DistinctCursor.of(bins, schema, merge);
  }

  private void endCursor() {
    if (bins != null) {
      bins.close();
      bins = null;
    }
  }

  @Override
  public void close() {
    endCursor();
    pages.close();
  }
}
