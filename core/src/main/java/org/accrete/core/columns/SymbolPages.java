package org.accrete.core.columns;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.accrete.core.memory.MemoryExhausted;
import org.jspecify.annotations.Nullable;

/**
 * Strings of bytes laid end to end, each after its length, so that millions of them are a few
 * objects to the collector. One thread at a time adds; any thread reads at an address it was given.
 *
 * <p>The last sixteenth of the addresses are the numbers of {@link OffHeapSymbols}.
 */
final class SymbolPages {
  private static final VarHandle LENGTHS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** An address is a page's number and then an offset of this many bits. */
  private static final int OFFSET_BITS = 18;

  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  /** Just under a power of two, so that pages and their headers fill the collector's regions. */
  private static final int PAGE_BYTES = OFFSET_MASK - 63;

  private static final int MOST_PAGES = 15 << (Integer.SIZE - OFFSET_BITS - 4);

  private static final int FIRST_OFF_HEAP = MOST_PAGES << OFFSET_BITS;

  /** The first page is never added to, so no string's address is 0. */
  private volatile byte[][] pages = {new byte[Integer.BYTES]};

  private int last;
  private int used = Integer.BYTES;
  private long heapBytes;

  private final LongConsumer beforeGrowth;

  private final @Nullable OffHeapSymbols offHeap;

  SymbolPages(LongConsumer beforeGrowth, @Nullable OffHeapSymbols offHeap) {
    this.offHeap = offHeap;
    this.beforeGrowth = beforeGrowth;
  }

  /** Copies {@code source[from..to)}, and returns its address. */
  int add(byte[] source, int from, int to) {
    int needed = Integer.BYTES + to - from;
    if (needed > pages[last].length - used) {
      addPage(needed);
    }
    LENGTHS.set(pages[last], used, to - from);
    System.arraycopy(source, from, pages[last], used + Integer.BYTES, to - from);
    used += needed;
    return last << OFFSET_BITS | (used - needed);
  }

  /** The same, but off the heap, where the string may be already. */
  int internOffHeap(long hash, byte[] source, int from, int to) {
    return FIRST_OFF_HEAP
        + requireNonNull(offHeap).intern(hash, Arrays.copyOfRange(source, from, to));
  }

  /** At most how much of the heap adding a string of this length would take. */
  long growthFor(int length) {
    int needed = Integer.BYTES + length;
    return needed > pages[last].length - used ? Math.max(PAGE_BYTES, 2L * needed) : 0;
  }

  /** An array in which the string lies. Not to be changed. */
  byte[] page(int address) {
    return isOffHeap(address)
        ? requireNonNull(offHeap).bytes(address - FIRST_OFF_HEAP)
        : pages[address >>> OFFSET_BITS];
  }

  static int start(int address) {
    return isOffHeap(address) ? 0 : (address & OFFSET_MASK) + Integer.BYTES;
  }

  int end(int address) {
    return isOffHeap(address)
        ? requireNonNull(offHeap).length(address - FIRST_OFF_HEAP)
        : start(address) + (int) LENGTHS.get(page(address), start(address) - Integer.BYTES);
  }

  private static boolean isOffHeap(int address) {
    return address >>> OFFSET_BITS >= MOST_PAGES;
  }

  boolean holds(int address, byte[] source, int from, int to) {
    return Arrays.equals(page(address), start(address), end(address), source, from, to);
  }

  /** Pages start small, since most dictionaries are. A longer string has one to itself. */
  private void addPage(int needed) {
    if (last + 1 == MOST_PAGES) {
      throw new MemoryExhausted("its symbols take nearly 4 GiB on one node");
    }
    int pageBytes = Math.max(needed, Math.clamp(2 * heapBytes, 256, PAGE_BYTES));
    // The collector gives a large array whole regions, which can double its cost.
    beforeGrowth.accept(pageBytes > PAGE_BYTES ? 2L * pageBytes : pageBytes);
    byte[][] grown = last + 1 < pages.length ? pages : Arrays.copyOf(pages, pages.length * 2);
    grown[last + 1] = new byte[pageBytes];
    pages = grown;
    heapBytes += grown[++last].length;
    used = 0;
  }
}
