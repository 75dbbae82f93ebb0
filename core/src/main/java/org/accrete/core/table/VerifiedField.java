package org.accrete.core.table;

import static org.accrete.core.table.BlockChecksums.BLOCK_BITS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** Reads a {@link PackedField} of a file, and hands over no value that has not been verified. */
final class VerifiedField {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** So many blocks stay in the processor's nearest cache between being touched and being read. */
  private static final int TOUCHED_AT_ONCE = 64;

  private final PackedField field;
  private final PackedField.Accessor values;
  private final BlockVerifier verifier;

  /** A verified copy of one block, for the values that lie next to the last one. */
  private final byte[] copy = new byte[BlockChecksums.COVERED_BYTES];

  private long copiedBlock = -1;

  /**
   * Holds the result of reads that are made only to warm the cache, so that they are not elided.
   */
  @SuppressWarnings("unused")
  private long touched;

  VerifiedField(PackedField field, long fileAddress, BlockVerifier verifier) {
    this.field = field;
    this.verifier = verifier;
    values = new PackedField.Accessor(field, fileAddress);
  }

  long get(int index) {
    long offset = offsetOf(index);
    long block = offset >>> BLOCK_BITS;
    if (block != copiedBlock) {
      copiedBlock = -1;
      verifier.copy(block, copy);
      copiedBlock = block;
    }
    return values.decode((long) WORD.get(copy, (int) (offset - (block << BLOCK_BITS))));
  }

  /** For a value that only steers a search, whose outcome is confirmed by {@link #get}. */
  long peek(int index) {
    return values.get(index);
  }

  /** Begins to bring what {@link #get} needs for these values into the cache, all at once. */
  void touch(int[] indexes, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += verifier.touch(offsetOf(indexes[i]) >>> BLOCK_BITS);
    }
    touched = sum;
  }

  /** Reads scattered values. */
  void gather(int[] indexes, int count, long[] out) {
    for (int from = 0; from < count; from += TOUCHED_AT_ONCE) {
      int to = Math.min(count, from + TOUCHED_AT_ONCE);
      touch(indexes, from, to);
      for (int i = from; i < to; i++) {
        out[i] = get(indexes[i]);
      }
    }
  }

  /** Reads consecutive values, and verifies them while they are in the processor's cache. */
  void read(int from, int length, long[] out, int outStart) {
    values.read(from, length, out, outStart);
    if (length > 0) {
      verifier.verify(offsetOf(from), (length - 1L) * field.stride() + field.width());
    }
  }

  private long offsetOf(int index) {
    return field.offset() + (long) Objects.checkIndex(index, field.count()) * field.stride();
  }
}
