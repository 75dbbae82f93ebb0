package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.RowList;

/**
 * Rows that wait to be written to a file. They are appended and then read in order, and each block
 * of each column takes only as many bytes a value as its own range needs.
 */
final class PackedRows implements RowList, AutoCloseable {
  private static final int PAGE_BYTES = 256 << 10;

  private final Memory memory;
  private final int width;
  private final List<MemoryBlock> pages = new ArrayList<>();

  /** The full blocks, each as one entry for each column. */
  private final List<PackedField.Accessor> packed = new ArrayList<>();

  private final long[][] lastBlock;
  private long pageUsed = PAGE_BYTES;
  private int size;

  PackedRows(Memory memory, int width) {
    this.memory = memory;
    this.width = width;
    lastBlock = new long[width][0];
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
    return (long) pages.size() * PAGE_BYTES;
  }

  void append(long[][] columns, int count) {
    for (int done = 0, some; done < count; done += some) {
      int filled = size % BLOCK_ROWS;
      some = Math.min(count - done, BLOCK_ROWS - filled);
      for (int column = 0; column < width; column++) {
        if (lastBlock[column].length < filled + some) {
          lastBlock[column] =
              Arrays.copyOf(lastBlock[column], Math.min(BLOCK_ROWS, 2 * (filled + some)));
        }
        System.arraycopy(columns[column], done, lastBlock[column], filled, some);
        if (filled + some == BLOCK_ROWS) {
          pack(lastBlock[column]);
        }
      }
      size += some;
    }
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    Objects.checkFromIndexSize(firstRow, count, size);
    for (int done = 0, some; done < count; done += some) {
      int block = (firstRow + done) / BLOCK_ROWS;
      int start = (firstRow + done) % BLOCK_ROWS;
      some = Math.min(count - done, BLOCK_ROWS - start);
      if (block < size / BLOCK_ROWS) {
        packed.get(block * width + column).read(start, some, out, done);
      } else {
        System.arraycopy(lastBlock[column], start, out, done, some);
      }
    }
  }

  private void pack(long[] values) {
    ValueRange range = new ValueRange();
    range.widen(values, 0, BLOCK_ROWS);
    long bytes = (long) range.width() * BLOCK_ROWS;
    if (pageUsed + bytes + Long.BYTES > PAGE_BYTES) {
      pages.add(memory.allocate(PAGE_BYTES));
      pageUsed = 0;
    }
    PackedField field = range.field(pageUsed, range.width(), BLOCK_ROWS);
    packed.add(new PackedField.Accessor(field, pages.getLast()));
    packed.getLast().write(0, values, BLOCK_ROWS);
    pageUsed += bytes;
  }

  @Override
  public void close() {
    size = 0;
    packed.clear();
    pages.forEach(memory::free);
    pages.clear();
  }
}
