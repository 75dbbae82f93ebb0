package org.accrete.core.memory;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One zero-filled stretch of memory off the heap, read as longs or as twice as many ints. */
public final class NativeArray implements AutoCloseable {
  /** An array of this size grows in smaller steps, since its spare room is no longer trifling. */
  private static final int LARGE_LONGS = 1 << 22;

  private final Memory memory;
  private @Nullable MemorySegment segment;
  private long address;
  private int longs;

  /**
   * Holds the result of reads that are made only to warm the cache, so that they are not elided.
   */
  @SuppressWarnings("unused")
  private long touched;

  public NativeArray(Memory memory) {
    this.memory = memory;
  }

  public long get(int index) {
    return NativeAccess.getLong(address + (long) Objects.checkIndex(index, longs) * Long.BYTES);
  }

  public void set(int index, long value) {
    NativeAccess.putLong(address + (long) Objects.checkIndex(index, longs) * Long.BYTES, value);
  }

  public int getInt(int index) {
    return NativeAccess.getInt(
        address + (long) Objects.checkIndex(index, 2 * longs) * Integer.BYTES);
  }

  /** The int at {@code index} in the low half, and the next in the high half. */
  public long getTwoInts(int index) {
    return NativeAccess.getLong(
        address + (long) Objects.checkIndex(index, 2 * longs - 1) * Integer.BYTES);
  }

  public void setInt(int index, int value) {
    NativeAccess.putInt(
        address + (long) Objects.checkIndex(index, 2 * longs) * Integer.BYTES, value);
  }

  /** Copies {@code values[from..from + count)} to the longs from {@code index} on. */
  public void write(int index, long[] values, int from, int count) {
    NativeAccess.putLongs(addressOf(index, count), values, from, count);
  }

  /** Copies the longs from {@code index} on to {@code values[from..from + count)}. */
  public void read(int index, int count, long[] values, int from) {
    NativeAccess.getLongs(addressOf(index, count), values, from, count);
  }

  /** Begins to bring the first longs into the processor's cache. */
  public void prefetch(int count) {
    touched = NativeAccess.touch(addressOf(0, count), (long) count * Long.BYTES);
  }

  /** Begins to bring the ints {@code indexes[chosen[0..count)]} into the processor's cache. */
  public void prefetchInts(int[] indexes, int[] chosen, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += getInt(indexes[chosen[i]]);
    }
    touched = sum;
  }

  private long addressOf(int index, int count) {
    return address + (long) Objects.checkFromIndexSize(index, count, longs) * Long.BYTES;
  }

  /** Adds one to an int, and returns what it was. */
  public int increment(int index) {
    int before = getInt(index);
    setInt(index, before + 1);
    return before;
  }

  /** Makes room for this many longs, and keeps the contents. */
  public void reserve(int needed) {
    if (needed > longs) {
      int size = Math.max(needed, longs + longs / (longs < LARGE_LONGS ? 2 : 8));
      MemorySegment grown = memory.allocate((long) size * Long.BYTES);
      if (segment != null) {
        grown.copyFrom(segment);
      }
      close();
      segment = grown;
      address = grown.address();
      longs = size;
    }
  }

  /** Makes room for this many ints, and keeps the contents. */
  public void reserveInts(int needed) {
    reserve((needed + 1) / 2);
  }

  /** Makes room for this many ints, all zero. */
  public void clearInts(int needed) {
    if (segment != null && needed <= 2 * longs) {
      segment.asSlice(0, (long) needed * Integer.BYTES).fill((byte) 0);
    } else {
      close();
      reserveInts(needed);
    }
  }

  /** If the array is on disk, brings it into memory in exchange for those rows. */
  public void pageInInsteadOf(Rows rows) {
    if (segment != null && memory.pager().isSpilled(segment)) {
      rows.pageOut();
      memory.pager().pageIn(segment);
    }
  }

  /** Frees the memory and leaves the array empty. */
  @Override
  public void close() {
    longs = 0;
    if (segment != null) {
      memory.free(segment);
      segment = null;
    }
  }
}
