package org.accrete.core.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A column of numbers as a width in bits, a base, and each value less the base. It takes a little
 * longer than {@link ColumnCodec}'s whole bytes.
 *
 * <p>The keys of one partition may be as wide as a word, but their hashes share their first bits.
 * So such keys are written as their hashes, which the reader inverts.
 */
final class BitPackedCodec {
  private static final int HASHED = 0x80;

  private BitPackedCodec() {}

  /** Appends {@code values[0..rows)}, which it may overwrite. There must be a row. */
  static void write(ByteSink out, long[] values, int rows, boolean areKeys) {
    boolean hashes = areKeys && areWide(values, rows);
    if (hashes) {
      Hashing.hashEach(values, 0, rows);
    }
    long first = values[0];
    long least = 0;
    long greatest = 0;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row] - first);
      greatest = Math.max(greatest, values[row] - first);
    }
    int width = BitPacker.width(greatest - least);
    out.putByte(width | (hashes ? HASHED : 0)).putLong(first + least);
    int start = out.claim(BitPacker.bytes(rows, width));
    var _ = BitPacker.pack(values, rows, first + least, width, out.array(), start);
  }

  /** A guess from three of them. */
  private static boolean areWide(long[] values, int rows) {
    long distance = Math.abs(values[rows - 1] - values[0]) | Math.abs(values[rows / 2] - values[0]);
    return BitPacker.width(distance) == Long.SIZE;
  }

  /** Reads into {@code values[0..rows)}, from a buffer that {@link ColumnCodec#read} accepts. */
  static void read(ByteBuffer in, long[] values, int rows) {
    int header = Byte.toUnsignedInt(in.get());
    int width = header & ~HASHED;
    long base = in.getLong();
    int start = in.position();
    in.position(start + BitPacker.bytes(rows, width));
    int end = in.position() + Long.BYTES;
    if (end <= in.array().length && start < Integer.MAX_VALUE / (2 * Byte.SIZE)) {
      BitPacker.unpack(in.array(), start * Byte.SIZE, width, rows, values, 0);
    } else {
      BitPacker.unpack(Arrays.copyOfRange(in.array(), start, end), 0, width, rows, values, 0);
    }
    for (int row = 0; row < rows; row++) {
      values[row] += base;
    }
    if (header != width) {
      Hashing.invertEach(values, 0, rows);
    }
  }
}
