package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Type;
import org.accrete.core.table.SortedRunBuffer;
import org.accrete.core.table.SortedRunCopier;

/**
 * Rows that nothing reads until they are sealed, which is also when their repeats go.
 *
 * <p>When the buffer sorts its last rows into a run, all of those count as unsaved again, so a
 * checkpoint never misses a row. A run without symbols is saved and restored as the bytes that it
 * is, and takes the place of the rows that were saved while it was filling.
 */
final class AppendOnlyStore extends SuffixStore {
  private static final int RUN_VECTORS = 32;

  private static final int PIECE_BYTES_PER_VECTOR_ROW = 32;

  /** Begins a section of a run, where any other has its count of rows. */
  private static final int RUN = -1;

  private final SortedRunBuffer buffer;
  private final SortedRunCopier copier;
  private final boolean copiesRuns;

  AppendOnlyStore(List<Type> types, List<Integer> key, ScratchBuffers scratch) {
    super(types, scratch);

    buffer = new SortedRunBuffer(types, key, RUN_VECTORS * scratch.vectorRows, scratch.memory);
    copier =
        new SortedRunCopier(
            buffer, scratch.memory, PIECE_BYTES_PER_VECTOR_ROW * scratch.vectorRows);
    copiesRuns = !types.contains(Type.SYMBOL);
  }

  @Override
  public void merge(long[][] columns, int count) {
    int sorted = buffer.sortedRows();
    buffer.append(columns, count);
    if (!copiesRuns && buffer.sortedRows() > sorted) {
      reordered(sorted, buffer.sortedRows());
    }
  }

  @Override
  public boolean save(ByteSink out) {
    int copied = copier.rowsWritten();
    if (!copiesRuns || copied == buffer.sortedRows() || !reaches(copied)) {
      return super.save(out);
    }
    copier.write(out.putInt(RUN));
    skipTo(copier.rowsWritten());
    return true;
  }

  @Override
  public void markAllDirty() {
    super.markAllDirty();
    copier.startOver();
  }

  @Override
  public void restore(ByteBuffer section) {
    if (section.getInt(section.position()) == RUN) {
      copier.read(section.position(section.position() + Integer.BYTES));
    } else {
      super.restore(section);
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
    copier.close();
    buffer.close();
  }
}
