package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

final class NarrowArrayTest {
  @Test
  void valuesOfEveryWidthComeBackWhereverTheyLie() {
    Random random = new Random(1);
    for (int trial = 0; trial < 5000; trial++) {
      long first = random.nextBoolean() ? random.nextLong() : Long.MAX_VALUE;
      int widest = random.nextInt(1, Long.SIZE + 1);
      long[] values = new long[random.nextInt(1, 40)];
      Arrays.setAll(values, i -> first + (random.nextLong() >> -Math.min(widest, 1 + 3 * i)));

      try (NarrowArray array = new NarrowArray(new NativeMemory(), NarrowArray.LEAST_WIDTH)) {
        for (int done = 0, some; done < values.length; done += some) {
          some = random.nextInt(values.length - done + 1);
          array.append(values, done, some, random.nextBoolean() ? done + some : values.length);
        }

        int from = random.nextInt(values.length);
        long[] read = new long[values.length - from];
        array.read(from, read.length, read, 0);
        assertArrayEquals(Arrays.copyOfRange(values, from, values.length), read);
        assertTrue(array.width() <= Math.max(NarrowArray.LEAST_WIDTH, widest / Byte.SIZE + 1));
      }
    }
  }
}
