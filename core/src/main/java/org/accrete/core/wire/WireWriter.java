package org.accrete.core.wire;

import java.util.Arrays;

/** Bytes being written. */
final class WireWriter {
  private byte[] bytes = new byte[128];
  private int size;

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

  byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private void reserve(int length) {
    if (bytes.length - size < length) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length), size * 2));
    }
  }
}
