package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store;
import org.jspecify.annotations.Nullable;

/** Facts that never change, in order of arrival. So the pending ones are a suffix too. */
final class RowStore extends SuffixStore implements FactSource {

  private final ScratchBuffers scratch;
  private final Rows rows;

  private final @Nullable RowHashIndex index;
  private final SequentialPending cursor = new SequentialPending(this);

  RowStore(List<Type> types, Store.Merge merge, ScratchBuffers scratch) {
    super(types, scratch);
    this.scratch = scratch;
    rows = new Rows(scratch.memory, types.size());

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
  public void close() {
    rows.close();
    if (index != null) {
      index.close();
    }
  }
}
