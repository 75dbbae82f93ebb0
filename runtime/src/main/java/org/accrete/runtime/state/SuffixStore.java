package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;

/** A store that only appends rows, so those that its checkpoint has not seen are a suffix. */
abstract sealed class SuffixStore implements StoreState permits RowStore, CountdownStore {
  private final List<Type> types;
  private final ScratchBuffers scratch;
  private int start;
  private int checkpointEnd;

  SuffixStore(List<Type> types, ScratchBuffers scratch) {

    this.types = types;
    this.scratch = scratch;
  }

  /** The rows whose merging, in this order, makes the store what it is. */
  RowList log() {
    return facts();
  }

  @Override
  public void beginCheckpoint() {
    checkpointEnd = log().size();
  }

  /** A section is a count and that many rows, at most a vector. */
  @Override
  public boolean save(ByteSink out) {
    RowList rows = log();
    int count = Math.min(scratch.vectorRows, checkpointEnd - start);
    if (count <= 0) {
      return false;
    }
    out.putInt(count);
    for (int column = 0; column < rows.width(); column++) {
      rows.read(column, start, count, scratch.values);
      scratch.packValues(out, types.get(column), count);
    }
    start += count;
    return true;
  }

  @Override
  public void markAllDirty() {
    start = 0;
  }

  @Override
  public void restore(ByteBuffer section) {
    int count = section.getInt();
    merge(scratch.unpack(section, types, count), count);
  }

  boolean isSaved() {
    return start == log().size();
  }
}
