package org.accrete.core.memory;

/** Rows of one width that can be read in order, however they are kept. */
public interface RowList {
  /** The most rows that {@link #forEachBlock} hands over at once. */
  int BLOCK_ROWS = 1024;

  /** Takes {@code columns[..][0..count)}, and may overwrite them. */
  interface Sink {
    void add(long[][] columns, int count);
  }

  int size();

  int width();

  /** The memory that the rows take. */
  long bytes();

  /** Reads one column of consecutive rows. */
  void read(int column, int firstRow, int count, long[] out);

  /** Reads every column of consecutive rows. */
  default void read(int firstRow, int count, long[][] columns) {
    for (int column = 0; column < width(); column++) {
      read(column, firstRow, count, columns[column]);
    }
  }

  /** Hands over the rows from {@code firstRow} on. */
  default void forEachBlock(int firstRow, Sink sink) {
    long[][] block = new long[width()][Math.min(BLOCK_ROWS, size() - firstRow)];
    for (int first = firstRow; first < size(); first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, size() - first);
      read(first, count, block);
      sink.add(block, count);
    }
  }

  /** Returns a copy, which the caller must close. */
  default Rows copy(Memory into) {
    Rows copy = new Rows(into, width());
    try {
      forEachBlock(0, copy::append);
    } catch (RuntimeException e) {
      copy.close();
      throw e;
    }
    return copy;
  }
}
