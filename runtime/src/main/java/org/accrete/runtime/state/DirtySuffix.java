package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;

/** The rows of a growing list that its checkpoint has not seen. They are always a suffix. */
final class DirtySuffix {
  private final RowList rows;
  private final List<Type> types;
  private final ScratchBuffers scratch;
  private int start;
  private int checkpointEnd;

  DirtySuffix(RowList rows, List<Type> types, ScratchBuffers scratch) {
    this.rows = rows;
    this.types = types;
    this.scratch = scratch;
  }

  void beginCheckpoint() {
    checkpointEnd = rows.size();
  }

  /** Appends a count and that many rows, at most a vector. False if the checkpoint has no more. */
  boolean save(ByteSink out) {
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

  void includeAll() {
    start = 0;
  }

  /**
   * The rows in this range have changed places, so a checkpoint that wanted any must now take all.
   */
  void reordered(int from, int to) {
    start = Math.min(start, from);
    if (checkpointEnd > from) {
      checkpointEnd = to;
    }
  }
}
