package org.accrete.runtime.state;

import org.accrete.core.memory.Rows;

/** Rows, and their index by key. */
record HashedRows(Rows rows, RowHashIndex index) implements AutoCloseable {
  /** Reads the rows named into these columns, and returns the columns. */
  long[][] gather(int[] numbers, int count, long[][] columns) {
    for (int column = 0; column < rows.width(); column++) {
      rows.gather(column, numbers, count, columns[column]);
    }
    return columns;
  }

  @Override
  public void close() {
    rows.close();
    index.close();
  }
}
