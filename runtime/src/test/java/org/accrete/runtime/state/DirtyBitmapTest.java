package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

class DirtyBitmapTest {
  @Test
  void aPassGivesTheMarksAheadOfItInOrderAndLeavesThoseBehindItToTheNext() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int facts = 1 + random.nextInt(1 << random.nextInt(1, 16));
      BitSet expected = new BitSet();
      try (DirtyBitmap dirty = new DirtyBitmap(new NativeMemory())) {
        dirty.reserve(facts);
        for (int pass = 0; pass < 3; pass++) {
          mark(random.ints(1 + random.nextInt(300), 0, facts).toArray(), dirty, expected);
          dirty.beginPass(facts);
          int[] taken = new int[1 + random.nextInt(200)];
          for (int next = 0, count = taken.length; count == taken.length; ) {
            int from = next;
            int[] wanted = expected.stream().filter(at -> at >= from).limit(count).toArray();
            count = dirty.take(taken);
            assertEquals(Arrays.toString(wanted), Arrays.toString(Arrays.copyOf(taken, count)));
            Arrays.stream(wanted).forEach(expected::clear);
            next = count == 0 ? next : taken[count - 1] + 1;
            mark(random.ints(1, 0, facts).toArray(), dirty, expected);
          }
        }
      }
    }
  }

  private static void mark(int[] facts, DirtyBitmap dirty, BitSet expected) {
    dirty.mark(facts, facts.length);
    Arrays.stream(facts).forEach(expected::set);
  }
}
