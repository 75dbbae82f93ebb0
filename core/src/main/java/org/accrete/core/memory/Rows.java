package org.accrete.core.memory;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final List<MemorySegment> pages = new ArrayList<>();
  private long[] addresses = new long[1];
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
    return NativeAccess.getLong(address(row) + offset(column));
  }

  public void set(int row, int column, long value) {
    NativeAccess.putLong(address(row) + offset(column), value);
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
        long[] values = columns[column];
        long at = address(first + done) + offset(column);
        for (int i = done; i < done + run; i++, at += rowBytes) {
          NativeAccess.putLong(at, values[i]);
        }
      }
    }
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    Objects.checkFromIndexSize(firstRow, count, size);
    for (int done = 0, run; done < count; done += run) {
      run = Math.min(count - done, leftInPage(firstRow + done));
      long at = address(firstRow + done) + offset(column);
      for (int i = done; i < done + run; i++, at += rowBytes) {
        out[i] = NativeAccess.getLong(at);
      }
    }
  }

  /** Reads one column of the rows named. */
  public void gather(int column, int[] rows, int count, long[] out) {
    long offset = offset(column);
    for (int i = 0; i < count; i++) {
      out[i] = NativeAccess.getLong(address(rows[i]) + offset);
    }
  }

  /** Writes {@code values[chosen[i]]} into one column of row {@code firstRow + i}. */
  public void write(int column, int firstRow, long[] values, int[] chosen, int count) {
    long offset = offset(column);
    for (int i = 0; i < count; i++) {
      NativeAccess.putLong(address(firstRow + i) + offset, values[chosen[i]]);
    }
  }

  /** Forgets all but the first rows, and keeps the memory and what is in it. */
  public void truncate(int rows) {
    size = Math.min(size, rows);
  }

  void pageOut() {
    pages.forEach(memory.pager()::pageOut);
  }

  /** Frees the memory and leaves no rows. */
  @Override
  public void close() {
    size = 0;
    freePages();
  }

  private long address(int row) {
    Objects.checkIndex(row, capacity);
    return addresses[row >>> PAGE_BITS] + (row & (PAGE_ROWS - 1)) * rowBytes;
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
      MemorySegment first = allocate(rows);
      if (!pages.isEmpty()) {
        first.copyFrom(pages.getFirst());
      }
      freePages();
      add(first, rows);
    }
    while (capacity < needed) {
      add(allocate(PAGE_ROWS), PAGE_ROWS);
    }
  }

  private MemorySegment allocate(int rows) {
    return memory.allocate(Math.max(Long.BYTES, rows * rowBytes));
  }

  private void add(MemorySegment page, int rows) {
    if (pages.size() == addresses.length) {
      addresses = Arrays.copyOf(addresses, addresses.length * 2);
    }
    addresses[pages.size()] = page.address();
    pages.add(page);
    capacity += rows;
  }

  private void freePages() {
    capacity = 0;
    pages.forEach(memory::free);
    pages.clear();
  }
}
