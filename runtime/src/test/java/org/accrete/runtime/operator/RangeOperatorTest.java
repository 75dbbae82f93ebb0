package org.accrete.runtime.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Step;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RangeOperatorTest {
  private static final int VECTOR_ROWS = 3;
  private static final int MOST_ROWS = 4 * VECTOR_ROWS;
  private static final long[] CORNERS =
      LongStream.of(0, 7, 1L << 62, Long.MIN_VALUE, -(1L << 62))
          .flatMap(corner -> LongStream.rangeClosed(corner - 2, corner + 2))
          .toArray();

  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "UNSIGNED"})
  void wholeNumbersAgreeWithArithmeticThatCannotOverflow(Type type) {
    for (long from : CORNERS) {
      for (long end : CORNERS) {
        for (long stride : CORNERS) {
          assertEquals(
              counted(exact(type, from), exact(type, end), exact(type, stride)),
              listed(range(type, from, end, stride)),
              "range(%d, %d, %d)".formatted(from, end, stride));
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "UNSIGNED"})
  void aRestoredRangeGoesOnFromTheNextValue(Type type) {
    for (long from : CORNERS) {
      for (long end : CORNERS) {
        for (long stride : CORNERS) {
          RangeOperator first = range(type, from, end, stride);
          first.expand();
          Cursor cursor = new Cursor();
          first.save(cursor);
          RangeOperator second = range(type, from, end, stride);
          second.restore(cursor);

          assertEquals(
              listed(first), listed(second), "range(%d, %d, %d)".formatted(from, end, stride));
        }
      }
    }
  }

  private static List<Long> listed(RangeOperator range) {
    List<Long> values = new ArrayList<>();
    while (range.current == 0 && values.size() < MOST_ROWS) {
      int rows = range.expand();
      Arrays.stream(range.output.register(3), 0, rows).forEach(values::add);
    }
    return values;
  }

  private static RangeOperator range(Type type, long from, long end, long stride) {
    RowVector input = new RowVector(4, VECTOR_ROWS);
    input.register(0)[0] = from;
    input.register(1)[0] = end;
    input.register(2)[0] = stride;
    input.rows = 1;
    return new RangeOperator(input, input.sibling(), List.of(), new Step.Range(3, 0, 1, 2), type);
  }

  private static List<Long> counted(BigInteger from, BigInteger end, BigInteger stride) {
    if (stride.signum() == 0) {
      return from.equals(end) ? List.of() : List.of(from.longValue());
    }
    List<Long> values = new ArrayList<>();
    for (BigInteger value = from;
        end.compareTo(value) == stride.signum() && values.size() < MOST_ROWS;
        value = value.add(stride)) {
      values.add(value.longValue());
    }
    return values;
  }

  private static BigInteger exact(Type type, long bits) {
    return new BigInteger(
        type == Type.UNSIGNED ? Long.toUnsignedString(bits) : Long.toString(bits));
  }
}
