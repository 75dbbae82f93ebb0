package org.accrete.core.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * A column that lies by itself in a table file, and its own checksum. A file ends with a list of
 * these, one for each column or none at all, and then their number.
 */
record Stripe(long start, long end, int checksum) {
  private static final ValueLayout.OfLong WORD =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int BYTES = 3 * Long.BYTES;

  static long listBytes(long stripes) {
    return stripes * BYTES + Long.BYTES;
  }

  /** The columns must have been written. */
  static void list(List<PackedField> columns, MemorySegment file) {
    long at = file.byteSize() - listBytes(columns.size());
    for (PackedField column : columns) {
      long bytes = (long) column.stride() * column.count();
      file.set(WORD, at, column.offset());
      file.set(WORD, at + Long.BYTES, column.offset() + bytes);
      file.set(WORD, at + 2 * Long.BYTES, Checksums.of(file.asSlice(column.offset(), bytes)));
      at += BYTES;
    }
    file.set(WORD, at, columns.size());
  }

  /**
   * Takes any bytes at all, since they have not been checked yet. The stripes that it gives are in
   * order, and lie before their list.
   */
  static List<Stripe> listedIn(MemorySegment file) {
    long last = file.byteSize() - Long.BYTES;
    long count = last < 0 ? 0 : file.get(WORD, last);
    if (count <= 0 || count > last / BYTES) {
      return List.of();
    }
    List<Stripe> stripes = new ArrayList<>();
    long first = last - count * BYTES;
    for (long at = first; at < last; at += BYTES) {
      long start = file.get(WORD, at);
      long end = file.get(WORD, at + Long.BYTES);
      if (start < (stripes.isEmpty() ? 0 : stripes.getLast().end) || end < start || end > first) {
        return List.of();
      }
      stripes.add(new Stripe(start, end, (int) file.get(WORD, at + 2 * Long.BYTES)));
    }
    return stripes;
  }
}
