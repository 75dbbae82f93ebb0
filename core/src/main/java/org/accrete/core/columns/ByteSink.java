package org.accrete.core.columns;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A little-endian byte buffer that grows as it is written, and can be used again. */
public final class ByteSink {
  private ByteBuffer buffer;
  private int size;

  public ByteSink() {
    this(248);
  }

  /** It takes so many bytes without growing. */
  ByteSink(int capacity) {
    buffer = ColumnCodec.reader(new byte[capacity + Long.BYTES]);
  }

  public int size() {
    return size;
  }

  public ByteSink putByte(int value) {
    int at = claim(1);
    buffer.put(at, (byte) value);
    return this;
  }

  public ByteSink putInt(int value) {
    int at = claim(Integer.BYTES);
    buffer.putInt(at, value);
    return this;
  }

  public ByteSink putLong(long value) {
    int at = claim(Long.BYTES);
    buffer.putLong(at, value);
    return this;
  }

  void putLongs(long[] values, int count) {
    int at = claim(Math.multiplyExact(count, Long.BYTES));
    buffer.position(at).asLongBuffer().put(values, 0, count);
  }

  public ByteSink put(byte[] bytes) {
    int at = claim(bytes.length);
    buffer.put(at, bytes);
    return this;
  }

  public ByteSink put(MemorySegment source, long offset, int length) {
    int at = claim(length);
    MemorySegment.copy(source, ValueLayout.JAVA_BYTE, offset, buffer.array(), at, length);
    return this;
  }

  /** Fills in a length that was not known when its place was written. */
  public void patchInt(int at, int value) {
    buffer.putInt(at, value);
  }

  /** Takes back everything after the first {@code length} bytes. */
  public void truncate(int length) {
    size = Math.min(size, length);
  }

  /** Returns what was written, and starts again. */
  public byte[] take() {
    byte[] written = Arrays.copyOf(buffer.array(), size);
    size = 0;
    return written;
  }

  /** Reserves bytes, with one spare word after them so that writers may store whole words. */
  int claim(int length) {
    int needed = Math.addExact(size + Long.BYTES, length);
    if (needed > buffer.capacity()) {
      buffer = ColumnCodec.reader(Arrays.copyOf(buffer.array(), Math.max(needed, size * 2)));
    }
    size += length;
    return size - length;
  }

  byte[] array() {
    return buffer.array();
  }
}
