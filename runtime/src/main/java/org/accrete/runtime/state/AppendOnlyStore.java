package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.table.SortedRunBuffer;

/**
 * Rows that nothing reads until they are sealed, which is also when their repeats go.
 *
 * <p>When the buffer reorders its last rows, all of those count as unsaved again, so a checkpoint
 * may hold a row twice but never misses one.
 */
final class AppendOnlyStore extends SuffixStore {
  private static final int RUN_VECTORS = 32;

  private final SortedRunBuffer buffer;

  AppendOnlyStore(List<Type> types, List<Integer> key, ScratchBuffers scratch) {
    super(types, scratch);

    buffer = new SortedRunBuffer(types, key, RUN_VECTORS * scratch.vectorRows, scratch.memory);
  }

  @Override
  public void merge(long[][] columns, int count) {
    int sorted = buffer.sortedRows();
    buffer.append(columns, count);
    if (buffer.sortedRows() > sorted) {
      reordered(sorted, buffer.sortedRows());
    }
  }

  @Override
  public SortedRunBuffer facts() {
    return buffer;
  }

  @Override
  public PendingFacts pending() {
    throw new IllegalStateException("the rows of an append-only store do not fire");
  }

  @Override
  public void close() {
    buffer.close();
  }
}
