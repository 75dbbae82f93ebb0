package org.accrete.runtime.state;

import java.util.Optional;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.jspecify.annotations.Nullable;

/**
 * A value and a stamp for some of an index's keys, which are given by their numbers.
 *
 * <p>Each fact has a <em>slot</em> in {@link SlotArrays}. Dense ones that have spilled get a {@link
 * SlotCache}.
 *
 * <p>The slots are <em>dense</em> once a few keys in a hundred have facts: a key's number is then
 * its slot. Until then they are a hash table of those numbers, so that a query which reaches few
 * keys pays nothing for the size of the index.
 */
final class FactSlots implements AutoCloseable {
  private static final int KEYS_PER_HASHED_SLOT = 16;

  private final Memory memory;
  private final Memory cacheMemory;
  private final int keys;
  private final int segmentKeys;
  private final int capacity;
  private final boolean dense;
  private final SlotArrays slots;
  private @Nullable SlotCache cache;
  private boolean shared;

  /** For each hashed slot, its key plus one. */
  private final NativeArray owners;

  /** Ages are the order in which facts were first asked for theirs, counted from 1. */
  private int lastAge;

  private int size;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private int touched;

  /**
   * It has no slots until it is {@link #grown}. If {@code segmentKeys} is not 0, facts tend to come
   * within stretches of so many keys.
   */
  FactSlots(Memory memory, Memory cacheMemory, int keys, int segmentKeys) {
    this(memory, cacheMemory, keys, segmentKeys, 0);
  }

  private FactSlots(Memory memory, Memory cacheMemory, int keys, int segmentKeys, int capacity) {
    this.segmentKeys = segmentKeys;
    this.cacheMemory = cacheMemory;
    this.memory = memory;
    this.keys = keys;
    this.capacity = capacity;
    dense = capacity == keys;
    slots = new SlotArrays(memory, capacity);
    owners = new NativeArray(memory);
  }

  int size() {
    return size;
  }

  int capacity() {
    return capacity;
  }

  boolean isDense() {
    return dense;
  }

  boolean hasRoomFor(int more) {
    return dense || size + more <= capacity / 2;
  }

  /** A copy with room for so many more facts. The facts are in other slots there. */
  FactSlots grown(int more) {
    long hashed = Long.highestOneBit(2L * (size + more) - 1) * 2;
    // A hash table is written at random, so it must stay smaller than the cache that replaces it.
    boolean bySegment = SlotCache.holdsASegmentInPlaceOf(keys, segmentKeys, cacheMemory);
    int mostHashed = Math.min(keys / KEYS_PER_HASHED_SLOT, bySegment ? segmentKeys / 2 : keys);
    FactSlots copy =
        new FactSlots(
            memory, cacheMemory, keys, segmentKeys, hashed > mostHashed ? keys : (int) hashed);
    try {

      copy.owners.reserveInts(copy.dense ? 0 : copy.capacity);

      copy.lastAge = lastAge;
      int[] moving = new int[Math.min(capacity, RowList.BLOCK_ROWS) + 1];
      for (int from = 0; from < capacity; from += RowList.BLOCK_ROWS) {
        moveTo(copy, moving, list(from, Math.min(capacity, from + RowList.BLOCK_ROWS), moving, 0));
      }
      if (copy.dense && bySegment) {
        copy.slots.pageOut();
      }
    } catch (RuntimeException e) {
      copy.close();
      throw e;
    }
    return copy;
  }

  private void moveTo(FactSlots copy, int[] moving, int count) {
    copy.touch(moving, count);
    for (int i = 0; i < count; i++) {
      copy.add(moving[i]);
      slots.copy(slotOf(moving[i]), copy.slots, copy.slotOf(moving[i]));
    }
  }

  /** The slot that the key has, or would get. */
  int slotOf(int key) {
    return dense ? key : search(key);
  }

  int keyOf(int slot) {
    return dense ? slot : owners.getInt(slot) - 1;
  }

  private int search(int key) {
    for (int slot = home(key); ; slot = (slot + 1) & (capacity - 1)) {
      int owner = owners.getInt(slot);
      if (owner == key + 1 || owner == 0) {
        return slot;
      }
    }
  }

  /** It differs with the capacity, or keys in the order of one table would pile up in a smaller. */
  private int home(int key) {
    return (int) Hashing.extend((long) capacity << Integer.SIZE, key) & (capacity - 1);
  }

  /**
   * Finds the slots of some facts, and returns the arrays that they are in. Numbers that are no
   * key's are strays. There must be a slot.
   */
  SlotArrays locate(int[] facts, int count, boolean forWriting, SlotVector at) {
    SlotArrays arrays = slots;
    int[] found = at.slots;
    if (cache != null) {
      arrays = cache.locate(facts, count, forWriting, found);
    } else if (dense) {
      for (int i = 0, spare = slots.spare(); i < count; i++) {
        found[i] = Math.min(facts[i], spare);
      }
    } else {
      searchEach(facts, count, found);
    }
    at.listStrays(count, arrays.spare());
    return arrays;
  }

  private void searchEach(int[] facts, int count, int[] found) {
    for (int i = 0; i < count; i++) {
      found[i] = facts[i] < keys ? search(facts[i]) : slots.spare();
    }
  }

  /** Overlaps the cache misses of these keys' slots. */
  void prefetch(int[] wanted, int count) {
    if (cache == null && dense && !shared && slots.isSpilled()) {
      cache = new SlotCache(slots, capacity, segmentKeys, cacheMemory);
    }
    if (cache != null) {
      cache.load(wanted, count);
    } else {
      touch(wanted, count);
    }
  }

  private void touch(int[] wanted, int count) {
    int sum = dense && capacity > 0 ? slots.touch(wanted, count) : 0;
    for (int i = 0; !dense && i < count; i++) {
      int slot = home(wanted[i]);
      sum += slots.touch(slot) + owners.touchInt(slot);
    }
    touched = sum;
  }

  /** Whether they are dense, and have spilled or take turns in memory. */
  boolean isOutOfMemory() {
    return dense && size > 0 && (slots.isSpilled() || memory.pager().isUnderPressure());
  }

  /** As {@link SlotArrays#readRange}, for dense slots. */
  int readRange(int fromSlot, int count, long[][] rows) {
    if (cache != null) {
      cache.writeBack(fromSlot, fromSlot + count);
    }
    return slots.readRange(fromSlot, count, rows);
  }

  /** As {@link SlotArrays#fillRange}, for dense slots. */
  void fillRange(long[][] rows, int count) {
    dropCache();
    slots.fillRange(rows, count);
    size += count;
  }

  /** From now on other threads may read the slots, so they must not move. */
  void share() {
    shared = true;
    dropCache();
  }

  private void dropCache() {
    if (cache != null) {
      cache.writeBackAll();
      cache.close();
      cache = null;
    }
  }

  boolean isUsed(int slot) {
    return stamp(slot) != 0;
  }

  /**
   * Gives the key a slot with the value 0 and the stamp 1, unless it has one. Says if it is new.
   */
  private boolean add(int key) {
    int slot = slotOf(key);
    if (isUsed(slot)) {
      return false;
    } else if (!dense) {
      owners.setInt(slot, key + 1);
    }
    setStamp(slot, 1);
    size++;
    return true;
  }

  /**
   * As {@link #add} for each number that is a key's. Appends the places of the new ones to {@code
   * chosen}, and returns where they end.
   */
  int addAll(int[] numbers, int count, int[] chosen, int start, SlotVector at) {
    if (dense) {
      return addToDense(numbers, count, chosen, start, at);
    }
    int end = start;
    for (int i = 0; i < count; i++) {
      if (numbers[i] < keys && add(numbers[i])) {
        chosen[end++] = i;
      }
    }
    return end;
  }

  private int addToDense(int[] numbers, int count, int[] chosen, int start, SlotVector at) {
    int before = size;
    long[] isNew = at.words;
    locate(numbers, count, true, at).restamp(at, count, 0, 1);
    for (int stray = 0; stray < at.strayCount; stray++) {
      int i = at.strays[stray];
      isNew[i] = numbers[i] < keys && add(numbers[i]) ? 1 : 0;
    }
    int added = SelectionVectors.nonZero(isNew, count, at.slots);
    System.arraycopy(at.slots, 0, chosen, start, added);
    size = before + added;
    return start + added;
  }

  long value(int slot) {
    return cache == null ? slots.value(slot) : cache.value(slot);
  }

  void setValue(int slot, long value) {
    if (cache == null) {
      slots.setValue(slot, value);
    } else {
      cache.setValue(slot, value);
    }
  }

  int stamp(int slot) {
    return cache == null ? slots.stamp(slot) : cache.stamp(slot);
  }

  /** No stamp is 0, which marks a free slot. */
  void setStamp(int slot, int stamp) {
    if (cache == null) {
      slots.setStamp(slot, stamp);
    } else {
      cache.setStamp(slot, stamp);
    }
  }

  /** A number that is lower for the facts that were asked for theirs earlier, and never changes. */
  int age(int slot) {
    int age = cache == null ? slots.age(slot) : cache.age(slot);
    if (age != 0) {
      return age;
    } else if (cache == null) {
      slots.setAge(slot, ++lastAge);
    } else {
      cache.setAge(slot, ++lastAge);
    }
    return lastAge;
  }

  /** Gives 1 for each slot of a range that is free, and otherwise 0. */
  void markFree(int fromSlot, int count, long[] out) {
    if (cache != null) {
      cache.writeBack(fromSlot, fromSlot + count);
    }
    slots.markFree(fromSlot, count, out);
  }

  /** Appends the keys of the used slots in a range to {@code out}, and returns where they end. */
  int list(int fromSlot, int toSlot, int[] out, int start) {
    if (cache != null) {
      cache.writeBack(fromSlot, toSlot);
    }
    int end = slots.listUsed(fromSlot, toSlot, out, start);
    for (int i = start; !dense && i < end; i++) {
      out[i] = keyOf(out[i]);
    }
    return end;
  }

  @Override
  public void close() {
    slots.close();
    owners.close();
    Optional.ofNullable(cache).ifPresent(SlotCache::close);
  }
}
