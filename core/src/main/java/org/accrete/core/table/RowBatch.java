package org.accrete.core.table;

/** Room on the heap for rows, column by column, and for the routing hashes of their keys. */
final class RowBatch {
  final long[][] columns;
  final long[] hashes;

  RowBatch(int width, int capacity) {
    columns = new long[width][capacity];
    hashes = new long[capacity];
  }

  int capacity() {
    return hashes.length;
  }

  /** A column, or for {@link RowOrder#HASH} the hashes. */
  long[] values(int column) {
    return column == RowOrder.HASH ? hashes : columns[column];
  }

  void copyTo(int from, RowBatch other, int at, int count) {
    System.arraycopy(hashes, from, other.hashes, at, count);
    for (int column = 0; column < columns.length; column++) {
      System.arraycopy(columns[column], from, other.columns[column], at, count);
    }
  }
}
