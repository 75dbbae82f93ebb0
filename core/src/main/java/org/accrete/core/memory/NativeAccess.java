package org.accrete.core.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Little-endian access by address. Going through one constant segment lets the compiler reduce each
 * access to a single instruction; callers check their own bounds and keep their memory alive.
 */
public final class NativeAccess {
  @SuppressWarnings("restricted")
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final int CACHE_LINE_BYTES = 64;

  /** Tells the compiler that an address is small, so that it drops its own checks of bounds. */
  private static final long ADDRESS_MASK = Long.MAX_VALUE >>> 1;

  private NativeAccess() {}

  /** The same address. The compiler then folds small offsets from it into each access. */
  public static long asBase(long address) {
    return address & (ADDRESS_MASK >>> 1);
  }

  public static long getLong(long address) {
    return ALL.get(LONG, address & ADDRESS_MASK);
  }

  public static void putLong(long address, long value) {
    ALL.set(LONG, address & ADDRESS_MASK, value);
  }

  // The JDK's copies to and from arrays ask for the array's type, which costs more than a short
  // copy.
  public static void getLongs(long address, long[] values, int from, int count) {
    MemorySegment.copy(
        ALL,
        LONG,
        address,
        MemorySegment.ofArray(values),
        ValueLayout.JAVA_LONG,
        (long) from * Long.BYTES,
        count);
  }

  public static void putLongs(long address, long[] values, int from, int count) {
    MemorySegment.copy(
        MemorySegment.ofArray(values),
        ValueLayout.JAVA_LONG,
        (long) from * Long.BYTES,
        ALL,
        LONG,
        address,
        count);
  }

  public static void getBytes(long address, byte[] bytes, int count) {
    MemorySegment.copy(ALL, address, MemorySegment.ofArray(bytes), 0, count);
  }

  public static void putBytes(long address, byte[] bytes, int from, int count) {
    MemorySegment.copy(MemorySegment.ofArray(bytes), from, ALL, address, count);
  }

  /** Reads a word in each cache line of a stretch. The caller must keep the result. */
  public static long touch(long address, long bytes) {
    long sum = 0;
    for (long at = address; at < address + bytes; at += CACHE_LINE_BYTES) {
      sum += getLong(at);
    }
    return sum;
  }

  public static int getInt(long address) {
    return ALL.get(INT, address & ADDRESS_MASK);
  }

  public static void putInt(long address, int value) {
    ALL.set(INT, address & ADDRESS_MASK, value);
  }

  public static void putShort(long address, short value) {
    ALL.set(SHORT, address & ADDRESS_MASK, value);
  }

  public static void putByte(long address, byte value) {
    ALL.set(ValueLayout.JAVA_BYTE, address & ADDRESS_MASK, value);
  }
}
