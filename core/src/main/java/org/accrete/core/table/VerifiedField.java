package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.accrete.core.memory.MemoryBlock;

/** Reads a {@link PackedField} of a file, and hands over no value that has not been verified. */
final class VerifiedField {
  /** So many blocks stay in the processor's nearest cache between being touched and being read. */
  private static final int TOUCHED_AT_ONCE = 64;

  private final PackedField.Accessor values;
  private final BlockVerifier verifier;
  private final long offset;
  private final long stride;
  private final int width;
  private final int size;

  /**
   * Holds the result of reads that are made only to warm the cache, so that they are not elided.
   */
  @SuppressWarnings("unused")
  private long touched;

  VerifiedField(PackedField field, MemorySegment file, BlockVerifier verifier) {
    this.verifier = verifier;
    values = new PackedField.Accessor(field, new MemoryBlock(file));
    offset = field.offset();
    stride = field.stride();
    width = field.width();
    size = field.count();
  }

  long get(int index) {
    long value = values.get(index);
    verifier.verifyBlock(blockOf(index));
    return value;
  }

  /** For a value that only steers a search, or that the caller goes on to {@link #verify}. */
  long peek(int index) {
    return values.get(index);
  }

  /** Begins to bring what {@link #get} needs for these values into the cache, all at once. */
  void touch(int[] indexes, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum +=
          verifier.isSound()
              ? values.get(indexes[i])
              : verifier.touch(blockOf(Objects.checkIndex(indexes[i], size)));
    }
    touched = sum;
  }

  /** Reads scattered values. Neighbours that share a block are verified together. */
  void gather(int[] indexes, int count, long[] out) {
    if (verifier.isSound()) {
      gatherUnverified(indexes, 0, count, out);
      return;
    }
    for (int from = 0; from < count; from += TOUCHED_AT_ONCE) {
      int to = Math.min(count, from + TOUCHED_AT_ONCE);
      touch(indexes, from, to);
      gatherUnverified(indexes, from, to, out);
      verifyScattered(indexes, from, to);
    }
  }

  /** Reads consecutive values, and verifies them while they are in the processor's cache. */
  void read(int from, int length, long[] out, int outStart) {
    values.read(from, length, out, outStart);
    verify(from, length);
  }

  /** Verifies consecutive values that have just been read. */
  void verify(int from, int length) {
    verifier.verify(offset + from * stride, length == 0 ? 0 : (length - 1) * stride + width);
  }

  private void gatherUnverified(int[] indexes, int from, int to, long[] out) {
    for (int i = from; i < to; i++) {
      out[i] = values.get(indexes[i]);
    }
  }

  private void verifyScattered(int[] indexes, int from, int to) {
    long last = -1;
    for (int i = from; i < to; i++) {
      long block = blockOf(indexes[i]);
      if (block != last) {
        verifier.verifyBlock(block);
        last = block;
      }
    }
  }

  private long blockOf(int index) {
    return BlockVerifier.blockOf(offset + index * stride);
  }
}
