package org.accrete.runtime.state;

import java.util.List;
import java.util.Objects;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store;
import org.jspecify.annotations.Nullable;

/** Facts that never change, in order of arrival. So the pending ones are a suffix too. */
final class RowStore extends SuffixStore implements FactSource, Memtable {

  private final ScratchBuffers scratch;
  private Rows rows;
  private @Nullable RowHashIndex index;
  private final SequentialPending cursor = new SequentialPending(this);

  RowStore(List<Type> types, Store.Merge merge, ScratchBuffers scratch) {
    super(types, scratch);
    this.scratch = scratch;
    rows = new Rows(scratch.factMemory, types.size());

    index = merge == Store.Merge.COLLECT ? null : new RowHashIndex(rows, types.size(), scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    if (index == null) {
      rows.append(columns, count);
    } else {
      index.findOrAdd(columns, count, scratch.rows);
    }
  }

  @Override
  public Rows facts() {
    return rows;
  }

  @Override
  public PendingFacts pending() {
    return cursor;
  }

  @Override
  public long size() {
    return rows.size();
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    int count = (int) Math.min(limit, rows.size() - from);
    for (int column = 0; column < rows.width(); column++) {
      rows.read(column, (int) from, count, columns[column]);
    }
    return count;
  }

  @Override
  public long unfired() {
    return cursor.count();
  }

  @Override
  public long unevictable() {
    return 2 * cursor.count() > rows.size() ? cursor.taken() : cursor.count();
  }

  @Override
  public HashedRows evict(RowList.Sink fired) {
    HashedRows old = new HashedRows(rows, Objects.requireNonNull(index));
    int firstKept = rows.size() - (int) cursor.count();
    int keptEnd = firstKept + (int) unevictable();
    rows = new Rows(scratch.factMemory, rows.width());
    index = new RowHashIndex(rows, rows.width(), scratch);
    try {
      copy(old.rows(), 0, firstKept, fired);
      copy(old.rows(), firstKept, keptEnd, this::merge);
      copy(old.rows(), keptEnd, old.rows().size(), fired);
    } catch (RuntimeException e) {
      old.close();
      throw e;
    }
    cursor.keepPending(rows.size());
    markAllDirty();
    return old;
  }

  private void copy(Rows from, int start, int end, RowList.Sink sink) {
    long[][] columns = scratch.columns(from.width() + 1);
    for (int first = start, count; first < end; first += count) {
      count = Math.min(scratch.vectorRows, end - first);
      from.read(first, count, columns);
      cursor.stamps(first, count, columns[from.width()]);
      sink.add(columns, count);
    }
  }

  @Override
  public void close() {
    rows.close();
    if (index != null) {
      index.close();
    }
  }
}
