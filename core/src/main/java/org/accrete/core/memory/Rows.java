package org.accrete.core.memory;

import java.util.Arrays;
import java.util.Objects;

/**
 * Rows of one width off the heap, numbered in order of arrival. A row's values are adjacent.
 *
 * <p>They lie in pages, so growing copies nothing and wastes at most a page; only the first page
 * starts small.
 */
public final class Rows implements RowList, AutoCloseable {
  /** Row numbers are ints, and hash tables need a spare bit or two beside them. */
  public static final int MAX_ROWS = 1 << 29;

  private static final int PAGE_BITS = 14;
  private static final int PAGE_ROWS = 1 << PAGE_BITS;

  private final Memory memory;
  private final int width;
  private final long rowBytes;
  private MemoryBlock[] pages = new MemoryBlock[1];
  private int pageCount;
  private int capacity;
  private int size;

  public Rows(Memory memory, int width) {
    this.memory = memory;
    this.width = width;
    rowBytes = (long) width * Long.BYTES;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public long bytes() {
    return capacity * rowBytes;
  }

  public long get(int row, int column) {
    return page(row).getLong(start(row) + offset(column));
  }

  public void set(int row, int column, long value) {
    page(row).putLong(start(row) + offset(column), value);
  }

  /** Adds rows for the caller to fill, and returns the number of the first. */
  public int extend(int count) {
    if (count > capacity - size) {
      grow(count);
    }
    size += count;
    return size - count;
  }

  /** Adds {@code columns[..][0..count)}. */
  public void append(long[][] columns, int count) {
    int first = extend(count);
    for (int done = 0, run; done < count; done += run) {
      run = Math.min(count - done, leftInPage(first + done));
      for (int column = 0; column < width; column++) {
        long at = start(first + done) + offset(column);
        page(first + done).putLongs(at, rowBytes, columns[column], done, run);
      }
    }
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    Objects.checkFromIndexSize(firstRow, count, size);
    for (int done = 0, run; done < count; done += run) {
      run = Math.min(count - done, leftInPage(firstRow + done));
      long at = start(firstRow + done) + offset(column);
      page(firstRow + done).getLongs(at, rowBytes, out, done, run);
    }
  }

  /** Reads one column of the rows named. */
  public void gather(int column, int[] rows, int count, long[] out) {
    long offset = offset(column);
    for (int i = 0; i < count; i++) {
      out[i] = page(rows[i]).getLong(start(rows[i]) + offset);
    }
  }

  /**
   * Makes {@code differences[i]} non-zero unless row {@code rows[i]} begins with key {@code i}, of
   * so many columns.
   */
  public void addDifferences(
      int[] rows, long[][] keys, int keyWidth, int count, long[] differences) {
    // Finding a row costs more than comparing it, so a pass takes three columns, or one thrice.
    for (int first = 0; first < keyWidth; first += 3) {
      int second = Math.min(first + 1, keyWidth - 1);
      int third = Math.min(first + 2, keyWidth - 1);
      long[] firsts = keys[first];
      long[] seconds = keys[second];
      long[] thirds = keys[third];
      long firstOffset = offset(first);
      long secondOffset = offset(second);
      long thirdOffset = offset(third);
      for (int i = 0; i < count; i++) {
        MemoryBlock page = page(rows[i]);
        long at = start(rows[i]);
        differences[i] |=
            (page.getLong(at + firstOffset) ^ firsts[i])
                | (page.getLong(at + secondOffset) ^ seconds[i])
                | (page.getLong(at + thirdOffset) ^ thirds[i]);
      }
    }
  }

  /** Writes {@code values[chosen[i]]} into one column of row {@code firstRow + i}. */
  public void write(int column, int firstRow, long[] values, int[] chosen, int count) {
    long offset = offset(column);
    for (int i = 0; i < count; i++) {
      page(firstRow + i).putLong(start(firstRow + i) + offset, values[chosen[i]]);
    }
  }

  /**
   * How many of {@code values[from..from + most)} equal a column of the rows from this one on. It
   * may stop short, at the end of a page.
   */
  public int matchLength(int column, int firstRow, long[] values, int from, int most) {
    MemoryBlock page = page(firstRow);
    int limit = adjacentRows(firstRow, most);
    long at = start(firstRow) + offset(column);
    int length = 0;
    while (length < limit && page.getLong(at + length * rowBytes) == values[from + length]) {
      length++;
    }
    return length;
  }

  /** Begins to bring some rows into the cache. The result means nothing, but must be kept. */
  public long touch(int firstRow, int most) {
    return page(firstRow).touch(start(firstRow), adjacentRows(firstRow, most) * rowBytes);
  }

  private int adjacentRows(int firstRow, int most) {
    return Math.min(most, Math.min(size - firstRow, leftInPage(firstRow)));
  }

  /** Adds to one column of the rows named. The sums must not overflow. */
  public void add(int column, int[] rows, long[] amounts, int count) {
    long offset = offset(column);
    for (int i = 0; i < count; i++) {
      MemoryBlock page = page(rows[i]);
      long at = start(rows[i]) + offset;
      page.putLong(at, Math.addExact(page.getLong(at), amounts[i]));
    }
  }

  /** Adds signed numbers of 128 bits to two adjacent columns of the rows named, low word first. */
  public void addWide(int column, int[] rows, long[] lows, long[] highs, int count) {
    long offset = (long) Objects.checkIndex(column, width - 1) * Long.BYTES;
    for (int i = 0; i < count; i++) {
      MemoryBlock page = page(rows[i]);
      long at = start(rows[i]) + offset;
      long old = page.getLong(at);
      long low = old + lows[i];
      long carry = ((old & lows[i]) | ((old | lows[i]) & ~low)) >>> (Long.SIZE - 1);
      page.putLong(at, low);
      page.putLong(at + Long.BYTES, Math.addExact(page.getLong(at + Long.BYTES), highs[i] + carry));
    }
  }

  /** Forgets all but the first rows, and keeps the memory and what is in it. */
  public void truncate(int rows) {
    size = Math.min(size, rows);
  }

  void pageOut() {
    Arrays.stream(pages, 0, pageCount).forEach(memory.pager()::pageOut);
  }

  /** Frees the memory and leaves no rows. */
  @Override
  public void close() {
    size = 0;
    freePages();
  }

  private MemoryBlock page(int row) {
    return pages[Objects.checkIndex(row, capacity) >>> PAGE_BITS];
  }

  /** Where the row is in its page. */
  private long start(int row) {
    return (row & (PAGE_ROWS - 1)) * rowBytes;
  }

  private long offset(int column) {
    return (long) Objects.checkIndex(column, width) * Long.BYTES;
  }

  private static int leftInPage(int row) {
    return PAGE_ROWS - (row & (PAGE_ROWS - 1));
  }

  private void grow(int more) {
    if (more > MAX_ROWS - size) {
      throw MemoryExhausted.ofRows();
    }
    int needed = size + more;
    if (capacity < PAGE_ROWS) {
      int rows = Math.clamp(Integer.highestOneBit(needed) * 4L, 8, PAGE_ROWS);
      MemoryBlock first =
          pageCount == 0
              ? memory.allocate(bytesOf(rows))
              : memory.allocate(bytesOf(rows), fresh -> fresh.copyFrom(pages[0]));
      freePages();
      add(first, rows);
    }
    while (capacity < needed) {
      add(memory.allocate(bytesOf(PAGE_ROWS)), PAGE_ROWS);
    }
  }

  private long bytesOf(int rows) {
    return Math.max(Long.BYTES, rows * rowBytes);
  }

  private void add(MemoryBlock page, int rows) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount++] = page;
    capacity += rows;
  }

  private void freePages() {
    capacity = 0;
    Arrays.stream(pages, 0, pageCount).forEach(memory::free);
    pageCount = 0;
  }
}
