package org.accrete.core.table;

import java.util.Objects;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.MemoryBlock;

/**
 * A series of values in a {@link LegacyFile}, each stored less {@code base} in {@code width} bytes.
 * Fields that are read together are interleaved, so that a probe misses the cache once for all of
 * them.
 *
 * @param offset of the first value, from the start of the file
 * @param stride bytes from one value to the next
 */
record PackedField(long offset, int stride, int count, long base, int width) {
  /** A field in memory. More bytes must follow it, so that whole words can be read. */
  static final class Accessor {
    private final MemoryBlock block;
    private final long offset;
    private final long stride;
    private final long base;
    private final long mask;
    private final int count;

    Accessor(PackedField field, MemoryBlock block) {
      this.block = block;
      offset = field.offset;
      stride = field.stride;
      base = field.base;
      mask = ColumnCodec.mask(field.width);
      count = field.count;
    }

    long get(int index) {
      return base + (block.getLong(offset + Objects.checkIndex(index, count) * stride) & mask);
    }

    /** Reads consecutive values. */
    void read(int from, int length, long[] out, int outStart) {
      long at = offset + Objects.checkFromIndexSize(from, length, count) * stride;
      block.getLongs(at, stride, out, outStart, length);
      for (int i = outStart; i < outStart + length; i++) {
        out[i] = base + (out[i] & mask);
      }
    }
  }
}
