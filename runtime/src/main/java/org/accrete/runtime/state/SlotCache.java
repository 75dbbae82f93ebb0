package org.accrete.runtime.state;

import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.KeyColumns;

/**
 * A direct-mapped, write-back cache of dense slots that have spilled. Each access to those must be
 * verified or checksummed, and a fact has a dozen between its arrival and its firing. With the
 * cache it has one write, since a bitmap says that its slot was free.
 *
 * <p>If the index is in segments that a recursion passes one after another, the cache holds a whole
 * segment's slots. They are written back a page at a time, as the next segment displaces them.
 *
 * <p>Invariant: a slot that is cached is up to date only here. The bit of any other is set if it is
 * in use. Only {@link #load} moves slots, so an access that misses goes to the spilled arrays.
 */
final class SlotCache implements AutoCloseable {
  /** Room for the frontier of any recursion that is some hundreds of hops deep. */
  private static final int SLOTS_PER_ENTRY = 128;

  private static final int LEAST_ENTRIES = 4096;

  /** The processor must keep the addresses of their pages between touching and using them. */
  private static final int LOADED_AT_ONCE = 64;

  private static final int SLOTS_PER_PAGE = 512;

  /** With its tag. */
  private static final int ENTRY_BYTES = 12;

  private static final int LOADS_PER_PAGING = 64;

  private final boolean holdsASegment;
  private final SlotArrays entries;
  private final SlotArrays spilled;
  private final int mask;

  /** For each entry, its slot plus one. It is negative if the entry must be written back. */
  private final NativeArray tags;

  private final NativeArray used;
  private int loads;
  private final int[] touching = new int[2 * LOADED_AT_ONCE];

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private int touched;

  SlotCache(SlotArrays spilled, int slots, int segmentSlots, Memory memory) {
    this.spilled = spilled;
    holdsASegment = hasRoomFor(segmentSlots, memory);
    int usual = Math.max(slots / SLOTS_PER_ENTRY, Math.min(slots / 4, LEAST_ENTRIES));
    int wanted = Math.max(usual, holdsASegment ? segmentSlots : 0);
    mask = (1 << KeyColumns.bitsFor(wanted)) - 1;
    tags = new NativeArray(memory);
    used = new NativeArray(memory);
    entries = new SlotArrays(memory, mask + 1);
    try {
      tags.reserveInts(mask + 1);
      used.reserve(Math.ceilDiv(slots, Long.SIZE));
      int[] listed = new int[RowList.BLOCK_ROWS];
      for (int from = 0; from < slots; from += listed.length) {
        int count = spilled.listUsed(from, Math.min(slots, from + listed.length), listed, 0);
        for (int i = 0; i < count; i++) {
          markUsed(listed[i]);
        }
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Whether slots that cannot all stay in memory should leave it to such a cache. */
  static boolean holdsASegmentInPlaceOf(int slots, int segmentSlots, Memory memory) {
    return hasRoomFor(segmentSlots, memory) && (long) slots * Long.BYTES > memory.fairShareBytes();
  }

  private static boolean hasRoomFor(int segmentSlots, Memory memory) {
    return segmentSlots > 0
        && (long) ENTRY_BYTES << KeyColumns.bitsFor(segmentSlots)
            <= memory.fairShareBytes() / 3 * 2;
  }

  long value(int slot) {
    return has(slot) ? entries.value(slot & mask) : usedBit(slot) == 0 ? 0 : spilled.value(slot);
  }

  void setValue(int slot, long value) {
    if (noteWrite(slot)) {
      entries.setValue(slot & mask, value);
    } else {
      spilled.setValue(slot, value);
    }
  }

  int stamp(int slot) {
    return has(slot) ? entries.stamp(slot & mask) : usedBit(slot) == 0 ? 0 : spilled.stamp(slot);
  }

  void setStamp(int slot, int stamp) {
    if (noteWrite(slot)) {
      entries.setStamp(slot & mask, stamp);
    } else {
      spilled.setStamp(slot, stamp);
    }
  }

  int age(int slot) {
    return has(slot) ? entries.age(slot & mask) : usedBit(slot) == 0 ? 0 : spilled.age(slot);
  }

  void setAge(int slot, int age) {
    if (noteWrite(slot)) {
      entries.setAge(slot & mask, age);
    } else {
      spilled.setAge(slot, age);
    }
  }

  /** Finds the slots among the entries, which it returns. Any other number gets their spare. */
  SlotArrays locate(int[] wanted, int count, boolean forWriting, int[] found) {
    for (int i = 0; i < count; i++) {
      found[i] = wanted[i] & mask;
    }
    tags.gatherInts(found, count, found);
    for (int i = 0; forWriting && i < count; i++) {
      if (found[i] == wanted[i] + 1) {
        tags.setInt(wanted[i] & mask, ~wanted[i]);
      }
    }
    for (int i = 0, spare = entries.spare(); i < count; i++) {
      found[i] = Math.abs(found[i]) == wanted[i] + 1 ? wanted[i] & mask : spare;
    }
    return entries;
  }

  private boolean has(int slot) {
    return Math.abs(tags.getInt(slot & mask)) == slot + 1;
  }

  /** Says whether the slot is cached. */
  private boolean noteWrite(int slot) {
    if (has(slot)) {
      tags.setInt(slot & mask, ~slot);
      return true;
    }
    markUsed(slot);
    return false;
  }

  /** Brings slots in, as far as they do not displace each other. */
  void load(int[] wanted, int count) {
    if (holdsASegment && ++loads % LOADS_PER_PAGING == 0) {
      // What took the memory when the cache was made may have gone.
      tags.pageIn();
      used.pageIn();
      entries.pageIn();
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += tags.touchInt(wanted[i] & mask) + entries.touch(wanted[i] & mask);
    }
    for (int from = 0; from < count; from += LOADED_AT_ONCE) {
      int to = Math.min(count, from + LOADED_AT_ONCE);
      sum += spilled.touch(touching, listMoves(wanted, from, to));
      for (int i = from; i < to; i++) {
        if (!has(wanted[i])) {
          load(wanted[i]);
        }
      }
    }
    touched = sum;
  }

  private int listMoves(int[] wanted, int from, int to) {
    int moves = 0;
    for (int i = from; i < to; i++) {
      if (!has(wanted[i])) {
        int tag = tags.getInt(wanted[i] & mask);
        if (holdsASegment && tag < 0 && hasDirtyNeighbour(~tag)) {
          spilled.readAround(~tag);
          writeBack(~tag & -SLOTS_PER_PAGE, (~tag & -SLOTS_PER_PAGE) + SLOTS_PER_PAGE);
          tag = 0;
        }
        touching[moves] = ~tag;
        moves += tag >>> 31;
        touching[moves] = wanted[i];
        moves += usedBit(wanted[i]);
      }
    }
    return moves;
  }

  /** If not, its page has been written back before, and a stray fact has come since. */
  private boolean hasDirtyNeighbour(int slot) {
    return tags.getInt((slot ^ 1) & mask) == ~(slot ^ 1)
        || tags.getInt((slot ^ 2) & mask) == ~(slot ^ 2);
  }

  private void load(int slot) {
    int entry = slot & mask;

    writeBack(entry);
    if (usedBit(slot) == 0) {
      entries.clear(entry);
      markUsed(slot);
    } else {
      spilled.copy(slot, entries, entry);
    }
    tags.setInt(entry, slot + 1);
  }

  /** Brings the spilled arrays up to date. */
  void writeBackAll() {
    for (int entry = 0; entry <= mask; entry++) {
      writeBack(entry);
    }
  }

  /** The same for a range of slots. */
  void writeBack(int fromSlot, int toSlot) {
    for (int slot = fromSlot; slot < toSlot; slot++) {
      if (has(slot)) {
        writeBack(slot & mask);
      }
    }
  }

  private void writeBack(int entry) {
    int tag = tags.getInt(entry);
    if (tag < 0) {
      entries.copy(entry, spilled, ~tag);
      tags.setInt(entry, -tag);
    }
  }

  private int usedBit(int slot) {
    return (int) (used.get(slot >>> 6) >>> slot) & 1;
  }

  private void markUsed(int slot) {
    used.set(slot >>> 6, used.get(slot >>> 6) | 1L << slot);
  }

  @Override
  public void close() {
    entries.close();
    tags.close();
    used.close();
  }
}
