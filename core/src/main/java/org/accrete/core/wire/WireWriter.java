package org.accrete.core.wire;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** Bytes being written. */
final class WireWriter {
  /** The value takes more than the writer's limit. */
  static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1L;

    TooLong() {
      super(null, null, false, false);
    }
  }

  private final long limit;
  private byte[] bytes = new byte[128];
  private int size;

  WireWriter() {
    this(Long.MAX_VALUE);
  }

  WireWriter(long limit) {
    this.limit = limit;
  }

  /** Seven bits a byte, lowest first. */
  void unsigned(long value) {
    reserve(10);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }

  /** Folds the sign into the lowest bit, so that small negative numbers are short too. */
  void signed(long value) {
    unsigned(value << 1 ^ value >> 63);
  }

  /** Eight bytes, lowest first. */
  void fixed64(long value) {
    reserve(Long.BYTES);
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      bytes[size++] = (byte) (value >>> shift);
    }
  }

  void bytes(byte[] value) {
    unsigned(value.length);
    reserve(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  /** Returns how many bytes there are. */
  int writeTo(OutputStream out) throws IOException {
    out.write(bytes, 0, size);
    return size;
  }

  /** A message that ends in a large array fills the buffer exactly, and is not copied again. */
  byte[] toBytes() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private void reserve(int length) {
    if ((long) size + length > limit) {
      throw new TooLong();
    } else if (bytes.length - size < length) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length), size * 2));
    }
  }
}
