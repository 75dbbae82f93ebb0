package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** Every term of a slice must be read from a larger one too, or it would still count. */
  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "UNSIGNED", "FLOAT"})
  void termsAreThoseOfEachValueByItselfAddedUp(Type type) {
    Reduction reduction = new Reduction(Reduction.Function.STDDEV, type, 1, Reduction.Phase.TOTAL);
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      int[] groups = random.ints(200, 0, 1 + seed).toArray();
      int scales = 1 + random.nextInt(300);
      long[] values = LongStream.generate(() -> draw(type, scales, random)).limit(200).toArray();
      Map<List<Long>, BigInteger> parts = new HashMap<>();
      ExactSum expected = new ExactSum(type, reduction.function());
      for (int i = 0; i < values.length; i++) {
        terms(reduction, new int[] {groups[i]}, new long[] {values[i]})
            .forEach((term, amount) -> parts.merge(term, amount, BigInteger::add));
        expected.add(values[i]);
      }
      Map<List<Long>, BigInteger> whole = terms(reduction, groups, values);
      assertEquals(parts, whole, "seed " + seed);
      ExactSum actual = new ExactSum(type, reduction.function());
      whole.forEach((term, amount) ->
          actual.addPart(
              term.getLast(), amount.shiftRight(Long.SIZE).longValue(), amount.longValue()));
      assertEquals(values.length, actual.count(), "seed " + seed);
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

  /** By group and name. */
  private static Map<List<Long>, BigInteger> terms(
      Reduction reduction, int[] groups, long[] values) {
    Map<List<Long>, BigInteger> terms = new HashMap<>();
    ScratchBuffers scratch =
        new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), VECTOR_ROWS);
    try (PartialAggregates sums = new PartialAggregates(Optional.of(reduction), 3, scratch)) {
      for (int at = 0; at < values.length; at += VECTOR_ROWS) {
        int end = Math.min(values.length, at + VECTOR_ROWS);
        long[] keys = LongStream.range(at, end).toArray();
        long[] group = Arrays.stream(groups, at, end).asLongStream().toArray();
        sums.add(new long[][] {group, keys, Arrays.copyOfRange(values, at, end), keys}, end - at);
      }
      long[][] into = new long[5][VECTOR_ROWS];
      sums.beginReading();
      for (int count; (count = sums.read(0, into)) > 0; ) {
        for (int i = 0; i < count; i++) {
          BigInteger amount =
              BigInteger.valueOf(into[3][i])
                  .shiftLeft(Long.SIZE)
                  .add(new BigInteger(Long.toUnsignedString(into[4][i])));
          assertNull(terms.put(List.of(into[0][i], into[1][i]), amount));
        }
      }
    }
    return terms;
  }
}
