package org.accrete.core.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary that lets symbols travel through primitive columns. Safe for any thread.
 *
 * <p>An id means nothing outside its dictionary: whatever leaves the node or reaches a disk carries
 * the bytes. The id's high half is a hash of the bytes, so that routing needs no look-up; its low
 * half is their address, so that a hash is never taken for an identity.
 */
public final class SymbolDictionary {
  static final long CONTENT_BITS = 0xFFFFFFFF00000000L;
  private static final long NONE = 0;
  private static final ThreadLocal<long[]> ADDED_BYTES = ThreadLocal.withInitial(() -> new long[1]);

  private final SymbolPages pages;
  private final LongConsumer beforeGrowth;
  private final LongPredicate mustLeaveHeap;
  private boolean hasLeftHeap;
  private volatile int longest;

  /**
   * Open addressing, at most half full. An entry is like an id, but has the {@link SecretHash}.
   * Read without the lock: a slot is only ever filled.
   */
  private volatile AtomicLongArray entries = new AtomicLongArray(16);

  private int size;

  /** Holds the result of reads that are made only to warm the cache. */
  @SuppressWarnings("unused")
  private long touched;

  public SymbolDictionary() {
    this(_ -> {});
  }

  /** {@code beforeGrowth} hears of each allocation, in bytes, and may refuse it by throwing. */
  public SymbolDictionary(LongConsumer beforeGrowth) {
    this(beforeGrowth, _ -> false, null);
  }

  /**
   * Before it takes so many more bytes of the heap, it asks whether it {@code mustLeaveHeap}. From
   * the first time that it must, all new symbols are {@code offHeap}.
   */
  public SymbolDictionary(
      LongConsumer beforeGrowth, LongPredicate mustLeaveHeap, @Nullable OffHeapSymbols offHeap) {
    this.beforeGrowth = beforeGrowth;
    this.mustLeaveHeap = mustLeaveHeap;
    pages = new SymbolPages(beforeGrowth, offHeap);
  }

  public long intern(byte[] bytes) {
    return intern(SecretHash.bytes(bytes, 0, bytes.length), bytes, 0, bytes.length);
  }

  public long intern(String text) {
    return intern(text.getBytes(UTF_8));
  }

  /** Returns the id of {@code source[from..to)}, whose {@link SecretHash#bytes} is the hash. */
  long intern(long hash, byte[] source, int from, int to) {
    long known = find(hash, source, from, to);
    int address = (int) (known != NONE ? known : add(hash, source, from, to));
    return withAddress(Hashing.bytes(source, from, to), address);
  }

  /** Overlaps the cache misses that interning these would otherwise meet one after another. */
  void prepareFor(long[] hashes, int count) {
    AtomicLongArray table = entries;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.getPlain(home(hashes[i], table));
    }
    for (int i = 0; i < count; i++) {
      int slot = home(hashes[i], table);
      long first = table.getAcquire(slot);
      long second = table.getAcquire(next(slot, table));
      int address = (int) (((first ^ hashes[i]) & CONTENT_BITS) == 0 ? first : second);
      sum += pages.end(address);
    }
    touched = sum;
  }

  /** A copy of the symbol's bytes. */
  public byte[] bytes(long id) {
    int address = (int) id;
    return Arrays.copyOfRange(pages.page(address), SymbolPages.start(address), pages.end(address));
  }

  /** In bytes. */
  public int length(long id) {
    return pages.end((int) id) - SymbolPages.start((int) id);
  }

  /** Extends each hash by {@link Hashing#bytes} of a symbol's bytes. */
  void extendAll(long[] hashes, long[] symbols, int count) {
    touched = lengthOf(symbols, count);
    for (int i = 0; i < count; i++) {
      int address = (int) symbols[i];
      long hash =
          Hashing.bytes(pages.page(address), SymbolPages.start(address), pages.end(address));
      hashes[i] = Hashing.extend(hashes[i], hash);
    }
  }

  /** Appends each symbol's length and bytes. */
  void write(long[] symbols, int count, ByteSink out) {
    int at = out.claim(Math.toIntExact(lengthOf(symbols, count) + (long) count * Integer.BYTES));
    for (int i = 0; i < count; i++) {
      int address = (int) symbols[i];
      int length = length(symbols[i]);
      out.patchInt(at, length);
      at += Integer.BYTES;
      System.arraycopy(pages.page(address), SymbolPages.start(address), out.array(), at, length);
      at += length;
    }
  }

  /** In bytes, together. It brings them all into the processor's cache at once, too. */
  public long lengthOf(long[] symbols, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += length(symbols[i]);
    }
    return sum;
  }

  public String text(long id) {
    return new String(bytes(id), UTF_8);
  }

  /** The first eight bytes, as an unsigned number that never falls where the symbols rise. */
  public long prefix(long id) {
    int address = (int) id;
    byte[] page = pages.page(address);
    int start = SymbolPages.start(address);
    int length = Math.min(Long.BYTES, pages.end(address) - start);
    long prefix = 0;
    for (int at = 0; at < length; at++) {
      prefix |= (page[start + at] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - at));
    }
    return prefix;
  }

  /** Orders two symbols by their bytes. */
  public int compare(long left, long right) {
    int first = (int) left;
    int second = (int) right;
    return Arrays.compareUnsigned(
        pages.page(first),
        SymbolPages.start(first),
        pages.end(first),
        pages.page(second),
        SymbolPages.start(second),
        pages.end(second));
  }

  /** The length of the longest symbol so far, in bytes. */
  public int longest() {
    return longest;
  }

  /**
   * The least heap that all the symbols take which this thread was the first to intern, in any
   * dictionary. Each has its bytes, its length and two slots.
   */
  public static long bytesAddedByThisThread() {
    return ADDED_BYTES.get()[0];
  }

  private long find(long hash, byte[] source, int from, int to) {
    AtomicLongArray table = entries;
    for (int slot = home(hash, table); ; slot = next(slot, table)) {
      long entry = table.getAcquire(slot);
      if (entry == NONE
          || (((entry ^ hash) & CONTENT_BITS) == 0 && pages.holds((int) entry, source, from, to))) {
        return entry;
      }
    }
  }

  private synchronized long add(long hash, byte[] source, int from, int to) {
    long entry = find(hash, source, from, to);
    if (entry != NONE) {
      return entry;
    }
    boolean isFull = size >= entries.length() / 2;
    long growth = pages.growthFor(to - from) + (isFull ? (long) entries.length() * Long.BYTES : 0);
    hasLeftHeap = hasLeftHeap || (growth > 0 && mustLeaveHeap.test(growth));
    if (isFull && !hasLeftHeap) {
      grow();
    }
    entry =
        withAddress(
            hash,
            hasLeftHeap
                ? pages.internOffHeap(hash, source, from, to)
                : pages.add(source, from, to));
    longest = Math.max(longest, to - from);
    ADDED_BYTES.get()[0] += Integer.BYTES + to - from + 2L * Long.BYTES;
    if (!hasLeftHeap) {
      size++;
      place(entry, entries);
    }
    return entry;
  }

  private void grow() {
    AtomicLongArray old = entries;
    beforeGrowth.accept((long) old.length() * Long.BYTES);
    AtomicLongArray grown = new AtomicLongArray(old.length() * 2);
    for (int slot = 0; slot < old.length(); slot++) {
      if (old.getPlain(slot) != NONE) {
        place(old.getPlain(slot), grown);
      }
    }
    entries = grown;
  }

  private static long withAddress(long hash, int address) {
    return (hash & CONTENT_BITS) | Integer.toUnsignedLong(address);
  }

  private static void place(long entry, AtomicLongArray table) {
    int slot = home(entry, table);
    while (table.getPlain(slot) != NONE) {
      slot = next(slot, table);
    }
    table.setRelease(slot, entry);
  }

  private static int home(long hashOrEntry, AtomicLongArray table) {
    return (int) (hashOrEntry >>> Integer.SIZE) & (table.length() - 1);
  }

  private static int next(int slot, AtomicLongArray table) {
    return (slot + 1) & (table.length() - 1);
  }
}
