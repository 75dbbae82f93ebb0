package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

final class SlotCacheTest {
  private static final int KEYS = 1_000;

  private final Memory plain = new NativeMemory();
  private final Memory spilling = new SpilledMemory();
  private final SlotVector located = new SlotVector(8);

  @Test
  void spilledSlotsReadAsThoseInMemoryDo() {
    compareWithSlotsInMemory(0);
  }

  @Test
  void soDoThoseThatAreWrittenBackByThePage() {
    compareWithSlotsInMemory(KEYS / 5);
  }

  private void compareWithSlotsInMemory(int segmentKeys) {
    Random random = new Random(1);
    FactSlots expected = new FactSlots(plain, plain, KEYS, 0).grown(KEYS);
    FactSlots cached = new FactSlots(spilling, plain, KEYS, segmentKeys).grown(KEYS);
    for (int round = 0; round < 3_000; round++) {
      int[] keys = random.ints(8, 0, Math.min(KEYS, round + 1)).toArray();
      boolean loads = random.nextBoolean();
      long value = round < 500 ? random.nextInt() : random.nextLong() >> random.nextInt(64);
      for (FactSlots slots : List.of(expected, cached)) {
        slots.prefetch(keys, loads ? keys.length : 0);
        slots.addAll(keys, 2, new int[3], 0, located);
        slots.setValue(keys[0], value);
        slots.setStamp(keys[1], round + 1);
        if (round % 3 == 0) {
          replaceAsVector(slots, keys[1], ~value, round + 2);
        }
        if (round == 2_500) {
          slots.share();
        }
      }
      for (int key : keys) {
        assertEquals(expected.value(key), cached.value(key));
        assertEquals(expected.stamp(key), cached.stamp(key));
      }
      if (round > 700) {
        assertEquals(expected.age(keys[0]), cached.age(keys[0]));
      }
      if (round % 100 == 0) {
        assertArrayEquals(listOf(expected), listOf(cached));
      }
    }
  }

  private void replaceAsVector(FactSlots slots, int key, long value, int stamp) {
    slots.locate(new int[] {key}, 1, true, located).replace(located, 1, new long[] {value}, stamp);
    if (located.strayCount > 0) {
      slots.setValue(key, value);
      slots.setStamp(key, stamp);
    }
    assertEquals(value, slots.value(key));
  }

  private static int[] listOf(FactSlots slots) {
    int[] keys = new int[KEYS + 1];
    return Arrays.copyOf(keys, slots.list(0, KEYS, keys, 0));
  }
}
