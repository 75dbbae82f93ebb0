package org.accrete.core.table;

import java.util.Objects;
import java.util.Optional;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.jspecify.annotations.Nullable;

/**
 * Longs off the heap, each in as few bytes as the widest of them needs. Only a value's low bytes
 * are kept: it is the long with those bytes that lies nearest to the first value.
 */
final class NarrowArray implements AutoCloseable {
  /** A page of single bytes would be too small for a node's huge pages. */
  static final int LEAST_WIDTH = 2;

  private static final int COPIED_VALUES = 1024;

  private final Memory memory;
  private @Nullable MemoryBlock block;
  private int width;
  private int capacity;
  private int size;
  private long base;

  /** Holds the result of reads that are made only to warm the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** Its values take at least {@code width} bytes each. */
  NarrowArray(Memory memory, int width) {
    this.memory = memory;
    this.width = width;
  }

  int width() {
    return width;
  }

  /** Adds {@code values[from..from + count)}, and has room for {@code room} values in all. */
  void append(long[] values, int from, int count, int room) {
    Objects.checkFromIndexSize(size, count, room);
    if (count == 0) {
      return;
    }

    base = size == 0 ? values[from] : base;
    int needed = width == Long.BYTES ? width : Math.max(width, widthOf(values, from, count));
    if (needed > width || room > capacity) {
      resize(needed, room);
    }
    put(values, from, count);
  }

  /** Takes the values that it has already, in another order. */
  void rearrange(long[] values) {
    int count = size;
    size = 0;
    put(values, 0, count);
  }

  /** Copies the values from {@code index} on to {@code out[at..at + count)}. */
  void read(int index, int count, long[] out, int at) {
    Objects.checkFromIndexSize(index, count, size);
    if (block == null) {
      return;
    }

    int whole = wholeWords(block, index, count);
    block.getLongs((long) index * width, width, out, at, whole);
    long lastWord = block.size() - Long.BYTES;
    for (int i = whole; i < count; i++) {
      out[at + i] =
          block.getLong(lastWord) >>> (Byte.SIZE * ((long) (index + i) * width - lastWord));
    }
    if (width < Long.BYTES) {
      restoreHighBytes(out, at, at + count);
    }
  }

  /** Begins to bring some values into the processor's cache. */
  void prefetch(int index, int count) {
    Objects.checkFromIndexSize(index, count, size);
    if (block != null) {
      long start = (long) index * width;
      touched =
          block.touch(start, Math.min((long) count * width, block.size() - Long.BYTES - start));
    }
  }

  private int widthOf(long[] values, int from, int count) {
    long first = base;
    long distances = 0;
    for (int i = from; i < from + count; i++) {
      long offset = values[i] - first;
      distances |= (offset << 1) ^ (offset >> (Long.SIZE - 1));
    }
    return ColumnCodec.width(distances);
  }

  private void restoreHighBytes(long[] values, int from, int to) {
    long first = base;
    int shift = Long.SIZE - Byte.SIZE * width;
    for (int i = from; i < to; i++) {
      values[i] = first + ((values[i] - first) << shift >> shift);
    }
  }

  /** Each value is written as a word, whose high bytes the next one overwrites. */
  private void put(long[] values, int from, int count) {
    MemoryBlock bytes = Objects.requireNonNull(block);
    int whole = wholeWords(bytes, size, count);
    bytes.putLongs((long) size * width, width, values, from, whole);
    for (int i = whole; i < count; i++) {
      for (int at = 0; at < width; at++) {
        bytes.put(
            (long) (size + i) * width + at, values[from + i] >>> (Byte.SIZE * at), Byte.BYTES);
      }
    }
    size += count;
  }

  /** How many of these values begin at least a word before the block's end. */
  private int wholeWords(MemoryBlock bytes, int index, int count) {
    int whole = count;
    while (whole > 0 && (index + whole - 1L) * width + Long.BYTES > bytes.size()) {
      whole--;
    }
    return whole;
  }

  private void resize(int newWidth, int room) {
    NarrowArray other = new NarrowArray(memory, newWidth);
    try (other) {
      other.block = memory.allocate(Math.ceilDiv((long) room * newWidth, Long.BYTES) * Long.BYTES);
      long[] values = new long[Math.min(size, COPIED_VALUES)];
      while (other.size < size) {
        int count = Math.min(values.length, size - other.size);
        read(other.size, count, values, 0);
        other.put(values, 0, count);
      }

      MemoryBlock old = block;
      block = other.block;
      other.block = old;
      width = newWidth;
      capacity = room;
    }
  }

  /** Frees the memory and leaves the array empty. */
  @Override
  public void close() {
    Optional.ofNullable(block).ifPresent(memory::free);
    block = null;
    capacity = 0;
    size = 0;
  }
}
