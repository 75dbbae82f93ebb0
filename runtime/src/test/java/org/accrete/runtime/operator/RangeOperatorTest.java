package org.accrete.runtime.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Step;
import org.junit.jupiter.api.Test;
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
              listed(type, from, end, stride),
              "range(%d, %d, %d)".formatted(from, end, stride));
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "UNSIGNED"})
  void thePiecesOfASplitFollowEachOtherFromTheNextValueToTheEnd(Type type) {
    for (long from : CORNERS) {
      for (long end : CORNERS) {
        for (long stride : CORNERS) {
          List<Long> values = counted(exact(type, from), exact(type, end), exact(type, stride));
          Map<Long, Long> pieces = piecesAfter(1, type, from, end, stride);
          if (values.size() > VECTOR_ROWS) {
            long at = values.get(VECTOR_ROWS);
            while (at != end) {
              BigInteger offset = exact(type, at).subtract(exact(type, from));
              assertEquals(BigInteger.ZERO, offset.remainder(exact(type, stride)));
              at = Objects.requireNonNull(pieces.remove(at));
            }
          }
          assertEquals(Map.of(), pieces, "range(%d, %d, %d)".formatted(from, end, stride));
        }
      }
    }
  }

  @Test
  void aSplitThatComesLaterMakesTheSameLargePieces() {
    assertEquals(Map.of(3L, 6L, 6L, 9L, 9L, 18L, 18L, 27L), piecesAfter(1, Type.NUMBER, 0, 27, 1));
    assertEquals(Map.of(12L, 15L, 15L, 18L, 18L, 27L), piecesAfter(4, Type.NUMBER, 0, 27, 1));
  }

  /** The end of each piece, by its start. */
  private static Map<Long, Long> piecesAfter(
      int vectors, Type type, long from, long end, long stride) {
    RangeOperator range = range(type, from, end, stride);
    for (int vector = 0; vector < vectors; vector++) {
      range.expand();
    }
    Map<Long, Long> pieces = new HashMap<>();
    range.splitRest(
        List.of(),
        (columns, count) -> {
          for (int row = 0; row < count; row++) {
            assertNull(pieces.put(columns[0][row], columns[1][row]));
          }
        });
    return pieces;
  }

  private static List<Long> listed(Type type, long from, long end, long stride) {
    RangeOperator range = range(type, from, end, stride);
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
