package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;

/**
 * A value, a stamp and perhaps an age for each slot. A slot is eight bytes, so that one cache miss
 * serves the first two. A value that needs more than 32 bits has the rest in a second array, which
 * exists only once some value does.
 */
final class SlotArrays implements AutoCloseable {
  private final int capacity;
  private final NativeArray slots;

  /** The bits in which each value differs from its low half with the sign extended. */
  private final NativeArray highHalves;

  private final NativeArray ages;
  private boolean wide;
  private boolean aged;

  SlotArrays(Memory memory, int capacity) {
    this.capacity = capacity;
    slots = new NativeArray(memory);
    highHalves = new NativeArray(memory);
    ages = new NativeArray(memory);
    slots.reserve(capacity == 0 ? 0 : capacity + 1);
  }

  /** One more slot after the last, which has no high half and whose contents mean nothing. */
  int spare() {
    return capacity;
  }

  void gatherValues(SlotVector at, int count, long[] out) {
    slots.gather(at.slots, count, out);
    for (int i = 0; i < count; i++) {
      out[i] = (int) out[i];
    }
    for (int i = 0; wide && i < count; i++) {
      out[i] ^= (long) highHalves.getInt(Math.min(capacity - 1, at.slots[i])) << Integer.SIZE;
    }
  }

  void gatherStamps(SlotVector at, int count, long[] out) {
    slots.gather(at.slots, count, out);
    for (int i = 0; i < count; i++) {
      out[i] >>= Integer.SIZE;
    }
  }

  /** Gives the slots these values, and all the same stamp. */
  void replace(SlotVector at, int count, long[] values, int stamp) {
    Arrays.fill(at.words, 0, count, stamp);
    replace(at, count, values, at.words);
  }

  /** Gives the slots these values and stamps. */
  void replace(SlotVector at, int count, long[] values, long[] stamps) {
    long[] words = at.words;
    long highBits = 0;
    for (int i = 0; i < count; i++) {
      words[i] = stamps[i] << Integer.SIZE | (values[i] & 0xFFFFFFFFL);
      highBits |= values[i] ^ (int) values[i];
    }
    for (int i = 0; (wide || highBits != 0) && i < count; i++) {
      if (at.slots[i] != spare()) {
        setHighHalf(at.slots[i], highHalfOf(values[i]));
      }
    }
    slots.scatter(at.slots, count, words);
  }

  /** Replaces one stamp by another, and leaves in the vector's words a 1 for each that had it. */
  void restamp(SlotVector at, int count, int expected, int stamp) {
    slots.replaceHighHalves(at.slots, count, expected, stamp, at.words);
  }

  void pageIn() {
    slots.pageIn();
  }

  void readAround(int slot) {
    slots.readAround(slot);
  }

  void pageOut() {
    slots.pageOut();
  }

  boolean isSpilled() {
    return slots.isSpilled() || highHalves.isSpilled() || ages.isSpilled();
  }

  /** Overlaps the cache misses of these slots. The result means nothing, but must be kept. */
  int touch(int[] wanted, int count) {
    int sum = slots.touch(wanted, count);
    for (int i = 0; wide && i < count; i++) {
      sum += highHalves.touchInt(wanted[i]);
    }
    for (int i = 0; aged && i < count; i++) {
      sum += ages.touchInt(wanted[i]);
    }
    return sum;
  }

  /** The same for one slot's stamp. */
  int touch(int slot) {
    return slots.touch(slot);
  }

  long value(int slot) {
    long low = slots.getInt(2 * slot);
    return wide ? low ^ (long) highHalves.getInt(slot) << Integer.SIZE : low;
  }

  void setValue(int slot, long value) {
    setHighHalf(slot, highHalfOf(value));
    slots.setInt(2 * slot, (int) value);
  }

  private void setHighHalf(int slot, int bits) {
    if (!wide && bits != 0) {
      highHalves.reserveInts(capacity);
      wide = true;
    }
    if (wide) {
      highHalves.setInt(slot, bits);
    }
  }

  int stamp(int slot) {
    return slots.getInt(2 * slot + 1);
  }

  void setStamp(int slot, int stamp) {
    slots.setInt(2 * slot + 1, stamp);
  }

  /** It is 0 until it is set. */
  int age(int slot) {
    return aged ? ages.getInt(slot) : 0;
  }

  void setAge(int slot, int age) {
    if (!aged && age != 0) {
      ages.reserveInts(capacity);
      aged = true;
    }
    if (aged) {
      ages.setInt(slot, age);
    }
  }

  void copy(int slot, SlotArrays to, int toSlot) {
    to.setHighHalf(toSlot, wide ? highHalves.getInt(slot) : 0);
    to.setAge(toSlot, age(slot));
    to.slots.set(toSlot, slots.get(slot));
  }

  void clear(int slot) {
    setHighHalf(slot, 0);
    setAge(slot, 0);
    slots.set(slot, 0);
  }

  /**
   * Appends the slots of a range whose stamps are not 0 to {@code out}, and returns where they end.
   */
  int listUsed(int fromSlot, int toSlot, int[] out, int start) {
    int end = start;
    if (fromSlot < toSlot) {
      // If they have spilled, this verifies each line once, and not for each slot.
      long[] words = new long[toSlot - fromSlot];
      slots.read(fromSlot, words.length, words, 0);
      for (int i = 0; i < words.length; i++) {
        out[end] = fromSlot + i;
        end += hasStamp(words[i]);
      }
    }
    return end;
  }

  /** Gives 1 for each slot of a range whose stamp is 0, and otherwise 0. */
  void markFree(int fromSlot, int count, long[] out) {
    slots.read(fromSlot, count, out, 0);
    for (int i = 0; i < count; i++) {
      out[i] = 1L - hasStamp(out[i]);
    }
  }

  /** Gives the number, value and saved stamp of each used slot in a range, and says how many. */
  int readRange(int fromSlot, int count, long[][] rows) {
    long[] words = new long[count];
    long[] pairs = new long[(fromSlot + count + 1) / 2 - fromSlot / 2];
    slots.read(fromSlot, count, words, 0);
    if (wide) {
      highHalves.read(fromSlot / 2, pairs.length, pairs, 0);
    }
    int used = 0;
    for (int slot = fromSlot; slot < fromSlot + count; slot++) {
      long word = words[slot - fromSlot];
      long highHalf = pairs[slot / 2 - fromSlot / 2] >>> (slot % 2 * Integer.SIZE);
      rows[0][used] = slot;
      rows[1][used] = (int) word ^ highHalf << Integer.SIZE;
      rows[2][used] = Integer.rotateLeft((int) (word >>> Integer.SIZE), 1);
      used += hasStamp(word);
    }
    return used;
  }

  /** Takes such rows, in order. All slots from the first of them to the last must be free. */
  void fillRange(long[][] rows, int count) {
    long[] words = new long[RowList.BLOCK_ROWS];
    for (int row = 0; row < count; ) {
      int first = (int) rows[0][row];
      int length = 0;
      for (; row < count && rows[0][row] - first < words.length; row++) {
        int slot = (int) rows[0][row];
        long value = rows[1][row];
        long stamp = Integer.rotateRight((int) rows[2][row], 1);
        setHighHalf(slot, highHalfOf(value));
        words[slot - first] = stamp << Integer.SIZE | (value & 0xFFFFFFFFL);
        length = slot - first + 1;
      }
      slots.write(first, words, 0, length);
      Arrays.fill(words, 0, length, 0);
    }
  }

  private static int highHalfOf(long value) {
    return (int) ((value ^ (int) value) >>> Integer.SIZE);
  }

  private static int hasStamp(long word) {
    return (int) (-(word >>> Integer.SIZE) >>> 63);
  }

  @Override
  public void close() {
    slots.close();
    highHalves.close();
    ages.close();
  }
}
