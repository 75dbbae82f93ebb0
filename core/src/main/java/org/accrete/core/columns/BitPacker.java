package org.accrete.core.columns;

/** Unsigned values of one width, end to end, lowest bits first. Each can be read with one load. */
public final class BitPacker {
  /** A wider value might not lie within eight bytes, so it takes a whole word. */
  private static final int WIDEST_PACKED = Long.SIZE - Byte.SIZE;

  private BitPacker() {}

  /** The width for values up to this one. */
  public static int width(long greatest) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest);
    return bits > WIDEST_PACKED ? Long.SIZE : bits;
  }

  public static long mask(int width) {
    return ~(-1L << width) | -(long) (width / Long.SIZE);
  }

  public static int bytes(int count, int width) {
    return (count * width + Byte.SIZE - 1) / Byte.SIZE;
  }

  /**
   * Packs each value less {@code base}, and returns where they end. It needs a word of room more.
   */
  public static int pack(long[] values, int count, long base, int width, byte[] out, int start) {
    if (width == Long.SIZE) {
      for (int i = 0; i < count; i++) {
        ColumnCodec.LONGS.set(out, start + i * Long.BYTES, values[i] - base);
      }
    } else if (width > 0) {
      int done = width <= WIDEST_PACKED / 4 ? count & -Byte.SIZE : 0;
      packFours(values, done, base, width, out, start);
      packEach(values, done, count, base, width, out, start);
    }
    return start + bytes(count, width);
  }

  private static void packFours(
      long[] values, int count, long base, int width, byte[] out, int start) {
    long pending = 0;
    for (int i = 0, bit = 0; i < count; i += 4, bit += 4 * width) {
      long low = (values[i] - base) | (values[i + 1] - base) << width;
      long high = (values[i + 2] - base) | (values[i + 3] - base) << width;
      pending |= (low | high << (2 * width)) << (bit & 7);
      ColumnCodec.LONGS.set(out, start + (bit >>> 3), pending);
      pending >>>= ((bit & 7) + 4 * width) & ~7;
    }
  }

  /** The first value must begin a byte. */
  private static void packEach(
      long[] values, int from, int to, long base, int width, byte[] out, int start) {
    long pending = 0;
    for (int i = from, bit = from * width; i < to; i++, bit += width) {
      pending |= (values[i] - base) << (bit & 7);
      ColumnCodec.LONGS.set(out, start + (bit >>> 3), pending);
      pending >>>= ((bit & 7) + width) & ~7;
    }
  }

  /** The bytes must go on for a word after the last value's start. */
  public static void unpack(byte[] bytes, int firstBit, int width, int count, long[] out, int at) {
    if (width == Long.SIZE) {
      ColumnCodec.reader(bytes).position(firstBit / Byte.SIZE).asLongBuffer().get(out, at, count);
      return;
    }
    int done = width <= WIDEST_PACKED / 4 ? count & -4 : 0;
    unpackFours(bytes, firstBit, width, done, out, at);
    long mask = mask(width);
    for (int i = done, bit = firstBit + done * width; i < count; i++, bit += width) {
      out[at + i] = ((long) ColumnCodec.LONGS.get(bytes, bit >>> 3) >>> (bit & 7)) & mask;
    }
  }

  private static void unpackFours(
      byte[] bytes, int firstBit, int width, int count, long[] out, int at) {
    long mask = mask(width);
    for (int i = at, bit = firstBit; i < at + count; i += 4, bit += 4 * width) {
      long four = (long) ColumnCodec.LONGS.get(bytes, bit >>> 3) >>> (bit & 7);
      out[i] = four & mask;
      out[i + 1] = (four >>> width) & mask;
      out[i + 2] = (four >>> (2 * width)) & mask;
      out[i + 3] = (four >>> (3 * width)) & mask;
    }
  }
}
