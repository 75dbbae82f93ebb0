package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Type;
import org.accrete.core.table.SortedRunBuffer;

/**
 * Rows that nothing reads until they are sealed, which is also when their repeats go.
 *
 * <p>The unsaved rows are a suffix. When the buffer reorders its last rows, all of those count as
 * unsaved again, so a checkpoint may hold a row twice but never misses one.
 */
final class AppendOnlyStore implements StoreState {
  private static final int RUN_VECTORS = 32;

  private final List<Type> types;
  private final ScratchBuffers scratch;
  private final SortedRunBuffer buffer;
  private final DirtySuffix unsaved;

  AppendOnlyStore(List<Type> types, List<Integer> key, ScratchBuffers scratch) {
    this.types = types;
    this.scratch = scratch;
    buffer = new SortedRunBuffer(types, key, RUN_VECTORS * scratch.vectorRows, scratch.memory);
    unsaved = new DirtySuffix(buffer, types, scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    int sorted = buffer.sortedRows();
    buffer.append(columns, count);
    if (buffer.sortedRows() > sorted) {
      unsaved.reordered(sorted, buffer.sortedRows());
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
  public void beginCheckpoint() {
    unsaved.beginCheckpoint();
  }

  @Override
  public boolean save(ByteSink out) {
    return unsaved.save(out);
  }

  @Override
  public void markAllDirty() {
    unsaved.includeAll();
  }

  @Override
  public void restore(ByteBuffer section) {
    int count = section.getInt();
    merge(scratch.unpack(section, types, count), count);
  }

  @Override
  public void close() {
    buffer.close();
  }
}
