package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import org.accrete.core.memory.MemoryBlock;

/** Reads a {@link PackedField} of a file, and hands over no value that has not been verified. */
final class VerifiedField {
  private final PackedField.Accessor values;
  private final BlockVerifier verifier;
  private final long offset;
  private final long stride;
  private final int width;

  VerifiedField(PackedField field, MemorySegment file, BlockVerifier verifier) {
    this.verifier = verifier;
    values = new PackedField.Accessor(field, new MemoryBlock(file));
    offset = field.offset();
    stride = field.stride();
    width = field.width();
  }

  long get(int index) {
    long value = values.get(index);
    verifier.verifyBlock(blockOf(index));
    return value;
  }

  /** Reads consecutive values, and verifies them while they are in the processor's cache. */
  void read(int from, int length, long[] out, int outStart) {
    values.read(from, length, out, outStart);
    verifier.verify(offset + from * stride, length == 0 ? 0 : (length - 1) * stride + width);
  }

  private long blockOf(int index) {
    return BlockVerifier.blockOf(offset + index * stride);
  }
}
