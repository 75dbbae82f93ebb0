package org.accrete.base.memory;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A growable, zero-filled array off the heap, read as longs or as twice as many ints.
 *
 * <p>It is made of pages of one size, so growing copies nothing, wastes at most a page, and any
 * freed page suits any later need. Only the first page starts small.
 */
public final class Words implements AutoCloseable {
  private static final int PAGE_BITS = 18;
  private static final int PAGE_WORDS = 1 << PAGE_BITS;

  private final Memory memory;
  private final List<MemorySegment> pages = new ArrayList<>();
  private long[] addresses = new long[1];
  private long capacity;

  public Words(Memory memory) {
    this.memory = memory;
  }

  public long get(long index) {
    return Native.getLong(wordAddress(index));
  }

  public void set(long index, long value) {
    Native.putLong(wordAddress(index), value);
  }

  public int getInt(long index) {
    return Native.getInt(wordAddress(index >>> 1) + (index & 1) * Integer.BYTES);
  }

  public void setInt(long index, int value) {
    Native.putInt(wordAddress(index >>> 1) + (index & 1) * Integer.BYTES, value);
  }

  /** Makes room for this many longs. */
  public void reserve(long words) {
    if (words > capacity) {
      grow(words);
    }
  }

  /** Makes room for this many ints. */
  public void reserveInts(long ints) {
    reserve((ints + 1) / 2);
  }

  /** Makes room for this many ints, and sets them to zero. */
  public void clearInts(long ints) {
    long bytes = Math.min(ints * Integer.BYTES, bytes());
    for (int page = 0; bytes > 0; page++, bytes -= PAGE_WORDS * Long.BYTES) {
      pages.get(page).asSlice(0, Math.min(bytes, PAGE_WORDS * Long.BYTES)).fill((byte) 0);
    }
    reserveInts(ints);
  }

  public long bytes() {
    return capacity * Long.BYTES;
  }

  /** Frees the memory and leaves the array empty. */
  @Override
  public void close() {
    capacity = 0;
    pages.forEach(memory::free);
    pages.clear();
  }

  private long wordAddress(long index) {
    Objects.checkIndex(index, capacity);
    return addresses[(int) (index >>> PAGE_BITS)] + (index & (PAGE_WORDS - 1)) * Long.BYTES;
  }

  private void grow(long words) {
    if (capacity < PAGE_WORDS) {
      long size = Math.clamp(Long.highestOneBit(words * 2 - 1), 16, PAGE_WORDS);
      MemorySegment first = memory.allocate(size * Long.BYTES);
      if (!pages.isEmpty()) {
        first.copyFrom(pages.getFirst());
      }
      close();
      add(first);
    }
    while (capacity < words) {
      add(memory.allocate(PAGE_WORDS * Long.BYTES));
    }
  }

  private void add(MemorySegment page) {
    if (pages.size() == addresses.length) {
      addresses = Arrays.copyOf(addresses, addresses.length * 2);
    }
    addresses[pages.size()] = page.address();
    pages.add(page);
    capacity += page.byteSize() / Long.BYTES;
  }
}
