package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.expression.ExactSum;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GroupSumsTest {
  private static final int VECTOR_ROWS = 8;
  private static final long[] EDGES = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 0xFFFF_FFFFL};
  private static final double[] FLOAT_EDGES = {
    0, Double.MIN_VALUE, -Double.MAX_VALUE, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
  };

  /** Every limb of a part must be read from the whole too, or the part's would still count. */
  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "UNSIGNED", "FLOAT"})
  void limbsAreThoseOfEachValueByItselfAddedUp(Type type) {
    Reduction reduction = new Reduction(Reduction.Function.STDDEV, type, 1, Reduction.Phase.TOTAL);
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      int[] groups = random.ints(200, 0, 1 + seed).toArray();
      int scales = 1 + random.nextInt(300);
      long[] values = LongStream.generate(() -> draw(type, scales, random)).limit(200).toArray();
      Map<List<Long>, Long> parts = new HashMap<>();
      ExactSum expected = new ExactSum(type, reduction.function());
      for (int i = 0; i < values.length; i++) {
        limbs(reduction, new int[] {groups[i]}, new long[] {values[i]})
            .forEach((limb, amount) -> parts.merge(limb, amount, Long::sum));
        expected.add(values[i]);
      }
      Map<List<Long>, Long> whole = limbs(reduction, groups, values);
      assertEquals(parts, whole, "seed " + seed);
      ExactSum actual = new ExactSum(type, reduction.function());
      whole.forEach((limb, amount) -> actual.addLimb(limb.getLast().intValue(), amount));
      assertEquals(expected.integer(), actual.integer(), "seed " + seed);
    }
  }

  private static long draw(Type type, int scales, Random random) {
    boolean isEdge = random.nextInt(20) == 0;
    if (type != Type.FLOAT) {
      return isEdge
          ? EDGES[random.nextInt(EDGES.length)]
          : random.nextLong() >> random.nextInt(scales);
    }
    return Values.ofFloat(
        isEdge
            ? FLOAT_EDGES[random.nextInt(FLOAT_EDGES.length)]
            : Math.scalb(random.nextInt(-9, 10) / 3.0, random.nextInt(scales)));
  }

  private static Map<List<Long>, Long> limbs(Reduction reduction, int[] groups, long[] values) {
    Map<List<Long>, Long> limbs = new HashMap<>();
    ScratchBuffers scratch =
        new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), VECTOR_ROWS);
    try (GroupSums sums = new GroupSums(reduction, scratch)) {
      for (int at = 0; at < values.length; at += VECTOR_ROWS) {
        int end = Math.min(values.length, at + VECTOR_ROWS);
        sums.add(
            Arrays.copyOfRange(groups, at, end),
            100,
            Arrays.copyOfRange(values, at, end),
            end - at);
      }
      int[] read = new int[VECTOR_ROWS];
      long[][] into = new long[2][VECTOR_ROWS];
      sums.beginReading();
      for (int count; (count = sums.read(read, into[0], into[1])) > 0; ) {
        for (int i = 0; i < count; i++) {
          assertNull(limbs.put(List.of((long) read[i], into[0][i]), into[1][i]));
        }
      }
    }
    return limbs;
  }
}
