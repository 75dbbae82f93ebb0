package org.accrete.base.table;

import java.util.Objects;
import org.accrete.base.columns.Packing;
import org.accrete.base.memory.Native;

/**
 * A series of values in a table file, each stored less {@code base} in {@code width} bytes. Fields
 * that are read together are interleaved, so that a probe misses the cache once for all of them.
 *
 * @param offset of the first value, from the start of the file
 * @param stride bytes from one value to the next
 */
record Field(long offset, int stride, int count, long base, int width) {
  static final Field EMPTY = new Field(0, 0, 0, 0, 0);

  /** A field in memory. Files end in a spare word, so that whole words can be read. */
  static final class Placed {
    private final long address;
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

    Placed(Field field, long fileAddress) {
      address = fileAddress + field.offset;
      stride = field.stride;
      base = field.base;
      mask = Packing.mask(field.width);
      count = field.count;
      width = field.width;
    }

    long get(int index) {
      return base + (Native.getLong(address + Objects.checkIndex(index, count) * stride) & mask);
    }

    /** Reads consecutive values. */
    void read(int from, int length, long[] out, int outStart) {
      long at = address + Objects.checkFromIndexSize(from, length, count) * stride;
      if (isPlain()) {
        Native.getLongs(at, out, outStart, length);
        return;
      }
      for (int i = outStart; i < outStart + length; i++, at += stride) {
        out[i] = base + (Native.getLong(at) & mask);
      }
    }

    /** Writes consecutive values, in as few stores each as their width allows. */
    void write(int from, long[] values, int length) {
      long start = address + Objects.checkFromIndexSize(from, length, count) * stride;
      if (isPlain()) {
        Native.putLongs(start, values, 0, length);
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
      long start = address + Objects.checkFromIndexSize(from, length, count) * stride;
      touched = Native.touch(start, length * stride);
    }

    private boolean isPlain() {
      return width == Long.BYTES && stride == Long.BYTES && base == 0;
    }

    private void writeBytes(long start, long[] values, int length, int shift, int size) {
      long at = start;
      for (int i = 0; i < length; i++, at += stride) {
        long bits = (values[i] - base) >>> shift;
        if (size == Long.BYTES) {
          Native.putLong(at, bits);
        } else if (size == Integer.BYTES) {
          Native.putInt(at, (int) bits);
        } else if (size == Short.BYTES) {
          Native.putShort(at, (short) bits);
        } else {
          Native.putByte(at, (byte) bits);
        }
      }
    }
  }
}
