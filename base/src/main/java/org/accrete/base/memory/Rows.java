package org.accrete.base.memory;

/** Rows of one width off the heap, numbered in order of arrival. A row's values are adjacent. */
public final class Rows implements AutoCloseable {
  /** Row numbers are ints, and hash tables need a spare bit or two beside them. */
  public static final int MAX_ROWS = 1 << 29;

  private final Words words;
  private final int width;
  private int size;

  public Rows(Memory memory, int width) {
    this.words = new Words(memory);
    this.width = width;
  }

  public int size() {
    return size;
  }

  public int width() {
    return width;
  }

  public long get(int row, int column) {
    return words.get((long) row * width + column);
  }

  public void set(int row, int column, long value) {
    words.set((long) row * width + column, value);
  }

  /** Adds rows for the caller to fill, and returns the number of the first. */
  public int extend(int count) {
    if (count > MAX_ROWS - size) {
      throw new MemoryExhausted("one partition cannot hold more than " + MAX_ROWS + " rows");
    }
    words.reserve((long) (size + count) * width);
    size += count;
    return size - count;
  }

  /** Adds {@code columns[..][0..count)}. */
  public void append(long[][] columns, int count) {
    int first = extend(count);
    for (int column = 0; column < width; column++) {
      long[] values = columns[column];
      for (int i = 0; i < count; i++) {
        set(first + i, column, values[i]);
      }
    }
  }

  /** Reads one column of consecutive rows. */
  public void read(int column, int firstRow, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = get(firstRow + i, column);
    }
  }

  /** Reads one column of the rows named. */
  public void gather(int column, int[] rows, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = get(rows[i], column);
    }
  }

  /** Overwrites a row with one of {@code source}'s. */
  public void copy(int row, Rows source, int sourceRow) {
    for (int column = 0; column < width; column++) {
      set(row, column, source.get(sourceRow, column));
    }
  }

  /** Returns a copy, which the caller must close. */
  public Rows copy(Memory memory) {
    Rows copy = new Rows(memory, width);
    try {
      copy.extend(size);
    } catch (MemoryExhausted e) {
      copy.close();
      throw e;
    }
    for (int row = 0; row < size; row++) {
      copy.copy(row, this, row);
    }
    return copy;
  }

  /** Whether two rows agree in the given columns. */
  public boolean agree(int row, int otherRow, int[] columns) {
    for (int column : columns) {
      if (get(row, column) != get(otherRow, column)) {
        return false;
      }
    }
    return true;
  }

  /** Forgets all but the first rows, and keeps the memory. */
  public void truncate(int rows) {
    size = Math.min(size, rows);
  }

  public long bytes() {
    return words.bytes();
  }

  @Override
  public void close() {
    size = 0;
    words.close();
  }
}
