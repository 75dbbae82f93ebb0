package org.accrete.core.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Unsigned values of which a few may be far longer than the rest. They are written as four widths,
 * two bits for each value that name its width, and the values end to end. If that would save
 * nothing, the widths are all alike and the two bits are left out.
 */
final class VariableWidths {
  private static final int WIDTHS = 4;
  private static final int TAG_BITS = 2;

  /** By a value's length in bits, how many there are, and then how many are no longer. */
  private final int[] counts = new int[Long.SIZE + 1];

  private final byte[] tagOfLength = new byte[Long.SIZE + 1];
  private final int[] widths = new int[WIDTHS];
  private final long[] tags;

  VariableWidths(int mostRows) {
    tags = new long[mostRows];
  }

  static int length(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  void write(ByteSink out, long[] values, int rows) {
    Arrays.fill(counts, 0);
    long all = 0;
    for (int row = 0; row < rows; row++) {
      counts[length(values[row])]++;
      all |= values[row];
    }
    int widest = BitPacker.width(all);
    long saved = chooseWidths(widest);
    if (saved <= (long) TAG_BITS * rows) {
      writeAlike(out, values, rows, widest);
      return;
    }
    Arrays.stream(widths).forEach(out::putByte);
    for (int length = widest, tag = WIDTHS - 1; length >= 0; length--) {
      while (tag > 0 && length <= widths[tag - 1]) {
        tag--;
      }
      tagOfLength[length] = (byte) tag;
    }
    for (int row = 0; row < rows; row++) {
      tags[row] = tagOfLength[length(values[row])];
    }
    pack(out, tags, rows, TAG_BITS);
    int start = out.claim((int) Math.ceilDiv((long) widest * rows - saved, Byte.SIZE));
    packTagged(values, rows, out.array(), start);
  }

  /** For values of which none is longer than this {@link BitPacker#width}. */
  static void writeAlike(ByteSink out, long[] values, int rows, int width) {
    for (int tag = 0; tag < WIDTHS; tag++) {
      out.putByte(width);
    }
    pack(out, values, rows, width);
  }

  private static void pack(ByteSink out, long[] values, int rows, int width) {
    int start = out.claim(BitPacker.bytes(rows, width));
    var _ = BitPacker.pack(values, rows, 0, width, out.array(), start);
  }

  /** Adds the width that saves the most bits, three times over, and says how many they save. */
  private long chooseWidths(int widest) {
    for (int length = 1; length <= widest; length++) {
      counts[length] += counts[length - 1];
    }
    Arrays.fill(widths, widest);
    long saved = 0;
    for (int chosen = 1; chosen < WIDTHS; chosen++) {
      long most = 0;
      int best = widest;
      for (int width = 0, tag = 0, below = 0; width < Math.min(widest, Long.SIZE - 7); width++) {
        if (width == widths[tag]) {
          below = counts[widths[tag++]];
        }
        long gain = (long) (counts[width] - below) * (widths[tag] - width);
        best = gain > most ? width : best;
        most = Math.max(most, gain);
      }
      widths[chosen] = best;
      Arrays.sort(widths);
      saved += most;
    }
    return saved;
  }

  private void packTagged(long[] values, int rows, byte[] out, int start) {
    long pending = 0;
    for (int row = 0, bit = 0; row < rows; row++) {
      int width = widths[(int) tags[row]];
      long value = values[row];
      if (width == Long.SIZE) {
        pending |= (value & 0xFFFF_FFFFL) << (bit & 7);
        ColumnCodec.LONGS.set(out, start + (bit >>> 3), pending);
        pending >>>= Integer.SIZE;
        bit += Integer.SIZE;
        value >>>= Integer.SIZE;
        width = Integer.SIZE;
      }
      pending |= value << (bit & 7);
      ColumnCodec.LONGS.set(out, start + (bit >>> 3), pending);
      pending >>>= ((bit & 7) + width) & ~7;
      bit += width;
    }
  }

  /** The buffer's array must go on for a word after the values. */
  void read(ByteBuffer in, long[] values, int rows) {
    for (int tag = 0; tag < WIDTHS; tag++) {
      widths[tag] = in.get();
    }
    if (widths[0] == widths[WIDTHS - 1]) {
      unpack(in, values, rows, widths[0]);
      return;
    }
    unpack(in, values, rows, TAG_BITS);
    byte[] bytes = in.array();
    int start = in.position();
    int bit = 0;
    for (int row = 0; row < rows; row++) {
      int width = widths[(int) values[row]];
      long word = (long) ColumnCodec.LONGS.get(bytes, start + (bit >>> 3)) >>> (bit & 7);
      if (width == Long.SIZE) {
        long high = (long) ColumnCodec.LONGS.get(bytes, start + (bit >>> 3) + 4) >>> (bit & 7);
        values[row] = (word & 0xFFFF_FFFFL) | high << Integer.SIZE;
      } else {
        values[row] = word & ~(-1L << width);
      }
      bit += width;
    }
    in.position(start + Math.ceilDiv(bit, Byte.SIZE));
  }

  private static void unpack(ByteBuffer in, long[] values, int rows, int width) {
    BitPacker.unpack(in.array(), in.position() * Byte.SIZE, width, rows, values, 0);
    in.position(in.position() + BitPacker.bytes(rows, width));
  }
}
