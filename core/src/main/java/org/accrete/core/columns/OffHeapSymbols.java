package org.accrete.core.columns;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.NativeArray;

/**
 * Numbers the symbols for which a {@link SymbolDictionary} has no room on the heap, and keeps them
 * in memory that can spill. Safe for any thread, but slow: no spilled block may be read while it is
 * written, so one lock guards all.
 */
public final class OffHeapSymbols {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int MOST_SYMBOLS = 1 << 28;
  private static final long HASH_BITS = 0xFFFFFFFF00000000L;

  private final Memory memory;
  private final long mostBytes;

  /** Each symbol lies within one page, after its length. */
  private final List<MemoryBlock> pages = new ArrayList<>();

  /** By number: the symbol's page in the high half, and its offset in the low half. */
  private final NativeArray places;

  /** Open addressing, at most half full. A slot is half of a hash, and a number plus one. */
  private NativeArray slots;

  private int slotCount;
  private int size;
  private int usedOfPage;
  private long pageBytes;
  private volatile boolean used;
  private volatile boolean closed;
  private volatile boolean damaged;

  public OffHeapSymbols(Memory memory, long mostBytes) {
    this.memory = memory;
    this.mostBytes = mostBytes;
    places = new NativeArray(memory);
    slots = new NativeArray(memory);
  }

  /** Whether it has met a {@link CorruptSpill}, so that its dictionary must be replaced. */
  public boolean isDamaged() {
    return damaged;
  }

  /** Gives the number of the symbol, whose {@link SecretHash#bytes} is the hash. */
  int intern(long hash, byte[] symbol) {
    return locked(() -> {
      if (size >= slotCount / 2) {
        grow();
      }
      int slot = home(hash, slotCount);
      for (long entry; (entry = slots.get(slot)) != 0; slot = (slot + 1) & (slotCount - 1)) {
        if (((entry ^ hash) & HASH_BITS) == 0 && Arrays.equals(bytes((int) entry - 1), symbol)) {
          return (int) entry - 1;
        }
      }
      append(symbol);
      slots.set(slot, (hash & HASH_BITS) | size);
      return size - 1;
    });
  }

  int length(int number) {
    return locked(() -> page(number).getInt(offset(number)));
  }

  byte[] bytes(int number) {
    return locked(() -> page(number).read(offset(number) + Integer.BYTES, length(number)));
  }

  /** Any later use fails. The memory is freed by {@code freeing}, which may wait for a reader. */
  public void close(Executor freeing) {
    closed = true;
    if (used) {
      freeing.execute(this::free);
    }
  }

  private synchronized void free() {
    pages.forEach(memory::free);
    pages.clear();
    places.close();
    slots.close();
  }

  private synchronized <T> T locked(Supplier<T> action) {
    used = true;
    if (closed) {
      throw new LimitExceeded("its stage has ended");
    } else if (damaged) {
      // A table that is half rebuilt would give a known symbol a second number.
      throw new CorruptSpill("held symbols, and is damaged");
    }
    try {
      return action.get();
    } catch (CorruptSpill e) {
      damaged = true;
      throw e;
    }
  }

  private MemoryBlock page(int number) {
    return pages.get((int) (places.get(number) >>> Integer.SIZE));
  }

  private long offset(int number) {
    return (int) places.get(number);
  }

  /** If memory is refused, nothing has been added. */
  private void append(byte[] symbol) {
    int needed = Integer.BYTES + symbol.length;
    if (pageBytes > mostBytes || size == MOST_SYMBOLS) {
      throw new LimitExceeded(
          "its symbols and rules need more than %d MiB; use fewer or shorter symbols"
              .formatted(pageBytes >> 20));
    }
    places.reserve(size + 1);
    if (pages.isEmpty() || usedOfPage + needed > pages.getLast().size()) {
      pages.add(memory.allocate(Math.max(needed, PAGE_BYTES)));
      pageBytes += pages.getLast().size();
      usedOfPage = 0;
    }
    pages.getLast().putInt(usedOfPage, symbol.length);
    pages.getLast().write(usedOfPage + Integer.BYTES, MemorySegment.ofArray(symbol));
    places.set(size++, (pages.size() - 1L) << Integer.SIZE | usedOfPage);
    usedOfPage += needed;
  }

  private void grow() {
    int count = Math.max(16, 2 * slotCount);
    NativeArray grown = new NativeArray(memory);
    grown.reserve(count);
    try (NativeArray old = slots) {
      int oldCount = slotCount;
      slots = grown;
      slotCount = count;
      for (int at = 0; at < oldCount; at++) {
        place(old.get(at));
      }
    }
  }

  private void place(long entry) {
    if (entry != 0) {
      int slot = home(entry, slotCount);
      while (slots.get(slot) != 0) {
        slot = (slot + 1) & (slotCount - 1);
      }
      slots.set(slot, entry);
    }
  }

  private static int home(long hashOrEntry, int slotCount) {
    return (int) (hashOrEntry >>> Integer.SIZE) & (slotCount - 1);
  }
}
