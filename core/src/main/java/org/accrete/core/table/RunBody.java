package org.accrete.core.table;

import java.util.Objects;

/**
 * A run's body, of which nothing is handed over that has not been verified. Safe for any thread.
 */
sealed interface RunBody permits LineReader, VerifiedCopy {
  long bytes();

  /** Unpacks consecutive values of {@code width} bits, from this bit on, to {@code out[at..]}. */
  void unpack(long firstBit, int width, int count, long[] out, int at);

  /**
   * Replaces each of some bits' positions by the bits from there on. At least {@code width} of them
   * are right, for a value that {@link BitPacker} wrote.
   */
  void gather(long[] bits, int count, int width);

  /** Whole words, from an offset in bytes. */
  default long[] words(long offset, int count) {
    Objects.checkFromIndexSize(offset, (long) count * Long.BYTES, bytes());
    long[] words = new long[count];
    unpack(offset * Byte.SIZE, Long.SIZE, count, words, 0);
    return words;
  }
}
