package org.accrete.core.table;

import java.util.Objects;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.MemoryBlock;

/**
 * A series of values in a table file, each stored less {@code base} in {@code width} bytes. Fields
 * that are read together are interleaved, so that a probe misses the cache once for all of them.
 *
 * @param offset of the first value, from the start of the file
 * @param stride bytes from one value to the next
 */
record PackedField(long offset, int stride, int count, long base, int width) {
  static final PackedField EMPTY = new PackedField(0, 0, 0, 0, 0);

  /** A field in memory. More bytes must follow it, so that whole words can be read. */
  static final class Accessor {
    private final MemoryBlock block;
    private final long offset;
    private final long stride;
    private final long base;
    private final long mask;
    private final int count;
    private final int width;

    /**
     * Holds the result of reads that are made only to warm the cache, so that they are not elided.
     */
    @SuppressWarnings("unused")
    private long touched;

    Accessor(PackedField field, MemoryBlock block) {
      this.block = block;
      offset = field.offset;
      stride = field.stride;
      base = field.base;
      mask = ColumnCodec.mask(field.width);
      count = field.count;
      width = field.width;
    }

    long get(int index) {
      return base + (block.getLong(offset + Objects.checkIndex(index, count) * stride) & mask);
    }

    /** Reads consecutive values. */
    void read(int from, int length, long[] out, int outStart) {
      long at = offset + Objects.checkFromIndexSize(from, length, count) * stride;
      block.getLongs(at, stride, out, outStart, length);
      if (!isPlain()) {
        for (int i = outStart; i < outStart + length; i++) {
          out[i] = base + (out[i] & mask);
        }
      }
    }

    /** Writes consecutive values, in as few stores each as their width allows. */
    void write(int from, long[] values, int length) {
      long start = offset + Objects.checkFromIndexSize(from, length, count) * stride;
      if (isPlain()) {
        block.putLongs(start, stride, values, 0, length);
        return;
      }
      for (int done = 0, size = Long.BYTES; size > 0; done += width & size, size /= 2) {
        if ((width & size) != 0) {
          writeBytes(start + done, values, length, done * Byte.SIZE, size);
        }
      }
    }

    /** Begins to bring consecutive values into the processor's cache. */
    void prefetch(int from, int length) {
      long start = offset + Objects.checkFromIndexSize(from, length, count) * stride;
      touched = block.touch(start, length * stride);
    }

    private boolean isPlain() {
      return width == Long.BYTES && stride == Long.BYTES && base == 0;
    }

    private void writeBytes(long start, long[] values, int length, int shift, int size) {
      long at = start;
      for (int i = 0; i < length; i++, at += stride) {
        block.put(at, (values[i] - base) >>> shift, size);
      }
    }
  }
}
