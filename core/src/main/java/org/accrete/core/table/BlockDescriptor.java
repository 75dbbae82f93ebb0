package org.accrete.core.table;

import java.util.stream.IntStream;
import org.accrete.core.columns.BitPacker;

/**
 * The five words that describe one block of a {@link PackedSeries}. Its value number i is
 *
 * <pre>
 * base + (i * slope &gt;&gt; fraction bits) + residual i
 * </pre>
 *
 * <p>and the residuals are {@linkplain BitPacker bit-packed}. With no slope this is
 * frame-of-reference coding. Sorted hashes and offsets stay close to a straight line, so the line
 * holds their leading bits, and any value can still be read by itself.
 */
final class BlockDescriptor {
  static final int WORDS = 5;

  /** The residuals' offset in the body, above sixteen bits that hold the flags and the width. */
  static final int LAYOUT = 0;

  static final int BASE = 1;
  static final int SLOPE = 2;

  /** The block's bounds, as {@link Statistics.ColumnBounds} has them. */
  static final int LEAST = 3;

  static final int GREATEST = 4;

  static final int OFFSET_SHIFT = 16;
  static final int FRACTION_BITS = 16;

  /** The slope is in units of 2^-16. */
  static final long FRACTIONAL = FRACTION_BITS << Byte.SIZE;

  /** The values are routing hashes, from which the keys are computed. */
  static final long HASHED = 1 << 9;

  /**
   * Equal residuals that follow each other are stored once. Before the residuals comes a
   * <i>mark</i> for every 32 values: a bit for each that begins a run, and above them the number of
   * runs so far.
   */
  static final long RUN_LENGTH = 1 << 8;

  static final int VALUES_PER_MARK = 32;
  static final int MARK_BITS = 48;

  private static final long[] MASKS =
      IntStream.rangeClosed(0, 0x7F).mapToLong(BitPacker::mask).toArray();

  private BlockDescriptor() {}

  static long mask(long layout) {
    return MASKS[width(layout)];
  }

  static int width(long layout) {
    return (int) layout & 0x7F;
  }

  static int fractionBits(long layout) {
    return ((int) layout >>> Byte.SIZE) & FRACTION_BITS;
  }

  static long firstBit(long layout) {
    return (layout >>> OFFSET_SHIFT) * Byte.SIZE;
  }

  static long bitOf(long layout, int residual) {
    return firstBit(layout) + (long) residual * width(layout);
  }

  /** How many values a block has, in a series of this size. */
  static int lengthOf(int block, long size, int blockBits) {
    return (int) Math.min(1 << blockBits, size - ((long) block << blockBits));
  }

  /** Where the marks begin, in a block of so many values. */
  static long firstMarkBit(long layout, int values) {
    return firstBit(layout) - (long) Math.ceilDiv(values, VALUES_PER_MARK) * MARK_BITS;
  }

  /** The run that a value is in, given its mark. */
  static int run(long mark, int index) {
    return (int) (mark >>> VALUES_PER_MARK & 0xFFFF) + Integer.bitCount((int) mark << ~index) - 1;
  }
}
