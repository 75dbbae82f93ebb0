package org.accrete.runtime.partition;

import org.accrete.core.columns.RowBlock;
import org.accrete.runtime.state.FactSource;

/** Rows that came with the plan. */
record LiteralRows(RowBlock block) implements FactSource {
  @Override
  public long size() {
    return block.rows();
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    int count = (int) Math.min(limit, size() - from);
    for (int column = 0; column < Math.min(columns.length, block.columns().length); column++) {
      System.arraycopy(block.columns()[column], (int) from, columns[column], 0, count);
    }
    return count;
  }
}
