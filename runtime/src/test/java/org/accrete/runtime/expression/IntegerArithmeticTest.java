package org.accrete.runtime.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.ScalarOperator;
import org.junit.jupiter.api.Test;

/** Every pair of awkward integers, against arithmetic with no bounds. */
final class IntegerArithmeticTest {
  private static final long[] AWKWARD =
      LongStream.of(
              0,
              1,
              2,
              3,
              7,
              40,
              62,
              63,
              64,
              3_037_000_499L,
              3_037_000_500L,
              1L << 32,
              1L << 62,
              Long.MAX_VALUE)
          .flatMap(value -> LongStream.of(value, -value, ~value))
          .distinct()
          .toArray();

  @Test
  void resultsAreExactOrErrors() {
    for (Type type : List.of(Type.NUMBER, Type.UNSIGNED)) {
      check(ScalarOperator.ADD, type, BigInteger::add);
      check(ScalarOperator.SUBTRACT, type, BigInteger::subtract);
      check(ScalarOperator.MULTIPLY, type, BigInteger::multiply);
      check(ScalarOperator.DIVIDE, type, BigInteger::divide);
      check(ScalarOperator.MODULO, type, BigInteger::remainder);
      check(ScalarOperator.POWER, type, IntegerArithmeticTest::power);
      check(ScalarOperator.MIN, type, BigInteger::min);
      check(ScalarOperator.MAX, type, BigInteger::max);
      check(ScalarOperator.EQUAL, type, (left, right) -> truth(left.equals(right)));
      check(ScalarOperator.NOT_EQUAL, type, (left, right) -> truth(!left.equals(right)));
      check(ScalarOperator.LESS, type, (left, right) -> truth(left.compareTo(right) < 0));
      check(ScalarOperator.LESS_OR_EQUAL, type, (left, right) -> truth(left.compareTo(right) <= 0));
      check(ScalarOperator.GREATER, type, (left, right) -> truth(left.compareTo(right) > 0));
      check(
          ScalarOperator.GREATER_OR_EQUAL,
          type,
          (left, right) -> truth(left.compareTo(right) >= 0));
      check(ScalarOperator.BIT_AND, type, BigInteger::and);
      check(ScalarOperator.BIT_OR, type, BigInteger::or);
      check(ScalarOperator.BIT_XOR, type, BigInteger::xor);
      check(
          ScalarOperator.SHIFT_RIGHT,
          type,
          (left, right) -> left.shiftRight(right.intValue() & 63));
    }
  }

  private static void check(ScalarOperator operator, Type type, BinaryOperator<BigInteger> exact) {
    int rows = AWKWARD.length * AWKWARD.length;
    long[][] registers = new long[2][rows];
    Arrays.setAll(registers[0], row -> AWKWARD[row / AWKWARD.length]);
    Arrays.setAll(registers[1], row -> AWKWARD[row % AWKWARD.length]);
    List<Expression> operands =
        List.of(new Expression.Register(0, type), new Expression.Register(1, type));
    List<String> actual =
        new ExpressionRows(rows, registers)
            .evaluate(new Expression.Apply(operator, operands, type));
    for (int row = 0; row < rows; row++) {
      BigInteger left =
          new BigInteger(Values.print(type, registers[0][row], new SymbolDictionary()));
      BigInteger right =
          new BigInteger(Values.print(type, registers[1][row], new SymbolDictionary()));
      assertEquals(
          expected(type, () -> exact.apply(left, right)),
          actual.get(row),
          left + " " + operator + " " + right);
    }
  }

  private static String expected(Type type, Supplier<BigInteger> exact) {
    try {
      BigInteger value = exact.get();
      boolean fits =
          type == Type.NUMBER
              ? value.bitLength() < 64
              : value.signum() >= 0 && value.bitLength() <= 64;
      return fits ? value.toString() : "OVERFLOW";
    } catch (ArithmeticException _) {
      return "DIVISION_BY_ZERO";
    }
  }

  /** Beyond 100, only an exponent's parity can matter. */
  private static BigInteger power(BigInteger base, BigInteger exponent) {
    BigInteger size = exponent.abs();
    BigInteger power =
        base.pow(size.bitLength() < 8 ? size.intValue() : size.testBit(0) ? 101 : 100);
    return exponent.signum() < 0 ? BigInteger.ONE.divide(power) : power;
  }

  private static BigInteger truth(boolean holds) {
    return holds ? BigInteger.ONE : BigInteger.ZERO;
  }
}
