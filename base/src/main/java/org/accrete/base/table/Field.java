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
  /** A field in memory. Files end in a spare word, so that whole words can be read and written. */
  static final class Placed {
    private final long address;
    private final long stride;
    private final long base;
    private final long mask;
    private final int count;

    Placed(Field field, long fileAddress) {
      address = fileAddress + field.offset;
      stride = field.stride;
      base = field.base;
      mask = Packing.mask(field.width);
      count = field.count;
    }

    long get(int index) {
      return base + (Native.getLong(address + Objects.checkIndex(index, count) * stride) & mask);
    }

    /** Overwrites the bytes that follow as well, so a file must be written from front to back. */
    void set(int index, long value) {
      if (mask != 0) {
        Native.putLong(address + Objects.checkIndex(index, count) * stride, value - base);
      }
    }
  }
}
