package org.accrete.core.table;

/** Reads a {@link PackedField} of a file, and hands over no value that has not been verified. */
final class VerifiedField {
  private final PackedField.Accessor values;
  private final BlockVerifier verifier;
  private final long offset;
  private final long stride;
  private final int width;

  VerifiedField(PackedField field, long fileAddress, BlockVerifier verifier) {
    this.verifier = verifier;
    values = new PackedField.Accessor(field, fileAddress);
    offset = field.offset();
    stride = field.stride();
    width = field.width();
  }

  long get(int index) {
    long value = values.get(index);
    verifier.verifyOnce(offset + index * stride);
    return value;
  }

  /** For a value that only steers a search, whose outcome is confirmed by {@link #get}. */
  long peek(int index) {
    return values.get(index);
  }

  /** Reads scattered values. The reads have a loop to themselves, so that their misses overlap. */
  void gather(int[] indexes, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = values.get(indexes[i]);
    }
    for (int i = 0; i < count; i++) {
      verifier.verifyOnce(offset + indexes[i] * stride);
    }
  }

  /** Reads consecutive values that may well be read again. */
  void read(int from, int length, long[] out, int outStart) {
    values.read(from, length, out, outStart);
    verifier.verifyOnce(offset + from * stride, bytesOf(length));
  }

  /** Reads consecutive values, and verifies them while they are in the processor's cache. */
  void scan(int from, int length, long[] out) {
    values.read(from, length, out, 0);
    verifier.verify(offset + from * stride, bytesOf(length));
  }

  private long bytesOf(int length) {
    return length == 0 ? 0 : (length - 1) * stride + width;
  }
}
