package org.accrete.runtime.state;

import org.accrete.core.columns.Hashing;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;

/**
 * A value and a stamp for some of an index's keys, which are given by their numbers.
 *
 * <p>Each fact has a <em>slot</em> of eight bytes, so that one cache miss serves both. A value that
 * needs more than 32 bits has the rest in a second array, which exists only once some value does.
 *
 * <p>The slots are <em>dense</em> once a few keys in a hundred have facts: a key's number is then
 * its slot. Until then they are a hash table of those numbers, so that a query which reaches few
 * keys pays nothing for the size of the index. Unless memory is ample, they stay so for as long as
 * that is smaller.
 */
final class FactSlots implements AutoCloseable {
  private static final int KEYS_PER_HASHED_SLOT = 16;

  private final Memory memory;
  private final int keys;
  private final int capacity;
  private final boolean dense;
  private final NativeArray slots;

  /** For each hashed slot, its key plus one. */
  private final NativeArray owners;

  /** The bits in which each value differs from its low half with the sign extended. */
  private final NativeArray highHalves;

  /** The order in which facts were first asked for their {@link #age}, counted from 1. */
  private final NativeArray ages;

  private int lastAge;
  private boolean wide;
  private int size;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private int touched;

  /** It has no slots until it is {@link #grown}. */
  FactSlots(Memory memory, int keys) {
    this(memory, keys, 0);
  }

  private FactSlots(Memory memory, int keys, int capacity) {
    this.memory = memory;
    this.keys = keys;
    this.capacity = capacity;
    dense = capacity == keys;
    slots = new NativeArray(memory);
    owners = new NativeArray(memory);
    highHalves = new NativeArray(memory);
    ages = new NativeArray(memory);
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
    int keysPerSlot = memory.pager().isAmple() ? KEYS_PER_HASHED_SLOT : 2;
    FactSlots copy = new FactSlots(memory, keys, hashed > keys / keysPerSlot ? keys : (int) hashed);
    try {
      copy.slots.reserve(copy.capacity);
      copy.owners.reserveInts(copy.dense ? 0 : copy.capacity);
      copy.ages.reserveInts(lastAge > 0 ? copy.capacity : 0);
      copy.lastAge = lastAge;
      for (int slot = 0; slot < capacity; slot++) {
        if (isUsed(slot)) {
          int key = keyOf(slot);
          copy.add(key);
          int moved = copy.slotOf(key);
          copy.setValue(moved, value(slot));
          copy.setStamp(moved, stamp(slot));
          if (lastAge > 0) {
            copy.ages.setInt(moved, ages.getInt(slot));
          }
        }
      }
    } catch (RuntimeException e) {
      copy.close();
      throw e;
    }
    return copy;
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

  /** Overlaps the cache misses of these keys' slots. */
  void prefetch(int[] wanted, int count) {
    int sum = 0;
    for (int i = 0; dense && capacity > 0 && i < count; i++) {
      sum += slots.touch(wanted[i]);
    }
    for (int i = 0; dense && wide && i < count; i++) {
      sum += highHalves.touchInt(wanted[i]);
    }
    for (int i = 0; dense && lastAge > 0 && i < count; i++) {
      sum += ages.touchInt(wanted[i]);
    }
    for (int i = 0; !dense && i < count; i++) {
      int slot = home(wanted[i]);
      sum += slots.touch(slot) + owners.touchInt(slot);
    }
    touched = sum;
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
  int addAll(int[] numbers, int count, int[] chosen, int start) {
    int end = start;
    for (int i = 0; !dense && i < count; i++) {
      if (numbers[i] < keys && add(numbers[i])) {
        chosen[end++] = i;
      }
    }
    for (int i = 0; dense && i < count; i++) {
      if (numbers[i] < keys) {
        int stamp = stamp(numbers[i]);
        int isNew = ~(stamp | -stamp) >>> 31;
        setStamp(numbers[i], stamp | isNew);
        chosen[end] = i;
        end += isNew;
        size += isNew;
      }
    }
    return end;
  }

  long value(int slot) {
    long low = slots.getInt(2 * slot);
    return wide ? low ^ (long) highHalves.getInt(slot) << Integer.SIZE : low;
  }

  void setValue(int slot, long value) {
    if (!wide && value != (int) value) {
      highHalves.reserveInts(capacity);
      wide = true;
    }
    slots.setInt(2 * slot, (int) value);
    if (wide) {
      highHalves.setInt(slot, (int) ((value ^ (int) value) >>> Integer.SIZE));
    }
  }

  int stamp(int slot) {
    return slots.getInt(2 * slot + 1);
  }

  /** No stamp is 0, which marks a free slot. */
  void setStamp(int slot, int stamp) {
    slots.setInt(2 * slot + 1, stamp);
  }

  /** A number that is lower for the facts that were asked for theirs earlier, and never changes. */
  int age(int slot) {
    ages.reserveInts(capacity);
    if (ages.getInt(slot) == 0) {
      ages.setInt(slot, ++lastAge);
    }
    return ages.getInt(slot);
  }

  /** Appends the keys of the used slots in a range to {@code out}, and returns where they end. */
  int list(int fromSlot, int toSlot, int[] out, int start) {
    int end = start;
    for (int slot = fromSlot; slot < toSlot; slot++) {
      out[end] = slot;
      end += (int) (-(slots.get(slot) >>> Integer.SIZE) >>> 63);
    }
    for (int i = start; !dense && i < end; i++) {
      out[i] = keyOf(out[i]);
    }
    return end;
  }

  @Override
  public void close() {
    slots.close();
    owners.close();
    highHalves.close();
    ages.close();
  }
}
