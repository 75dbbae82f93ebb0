package org.accrete.verification.reference;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** The operators, on unbounded integers: a result overflows if it turns out not to fit. */
final class Arithmetic {
  private static final BigInteger MODULUS = ONE.shiftLeft(Long.SIZE);

  private Arithmetic() {}

  /**
   * @param type of the result
   */
  static Value apply(ScalarOperator operator, Type type, List<Value> operands) {
    Value left = operands.getFirst();
    Value right = operands.getLast();
    return switch (operator) {
      case RANGE_END -> Ranges.checkedEnd(operands);
      case MIN -> Collections.min(operands);
      case MAX -> Collections.max(operands);
      case EQUAL -> truth(left.compareTo(right) == 0);
      case NOT_EQUAL -> truth(left.compareTo(right) != 0);
      case LESS -> truth(left.compareTo(right) < 0);
      case LESS_OR_EQUAL -> truth(left.compareTo(right) <= 0);
      case GREATER -> truth(left.compareTo(right) > 0);
      case GREATER_OR_EQUAL -> truth(left.compareTo(right) >= 0);
      case TO_NUMBER, TO_UNSIGNED, TO_FLOAT, TO_STRING -> Conversions.convert(left, type);
      default ->
          switch (left) {
            case Value.Whole(BigInteger value) ->
                integer(operator, type, value, ((Value.Whole) right).value());
            case Value.Real(double value) ->
                real(floating(operator, value, ((Value.Real) right).value()));
            case Value.Symbol(String bytes) -> Strings.apply(operator, bytes, operands);
          };
    };
  }

  static Value truth(boolean holds) {
    return Value.of(holds ? 1 : 0);
  }

  static Value whole(Type type, BigInteger value) {
    if (!wrapped(type, value).equals(value)) {
      throw new UndefinedValue();
    }
    return new Value.Whole(value);
  }

  static Value real(double value) {
    if (Double.isNaN(value)) {
      throw new UndefinedValue();
    }
    return new Value.Real(value);
  }

  private static Value integer(
      ScalarOperator operator, Type type, BigInteger left, BigInteger right) {
    int distance = right.intValue() & (Long.SIZE - 1);
    boolean leftHolds = left.signum() != 0;
    boolean rightHolds = right.signum() != 0;
    return switch (operator) {
      case ADD -> whole(type, left.add(right));
      case SUBTRACT -> whole(type, left.subtract(right));
      case MULTIPLY -> whole(type, left.multiply(right));
      case DIVIDE -> whole(type, left.divide(nonZero(right)));
      case MODULO -> whole(type, left.remainder(nonZero(right)));
      case POWER -> whole(type, power(left, right));
      case NEGATE -> whole(type, left.negate());
      case ABS -> whole(type, left.abs());
      case BIT_AND -> whole(type, left.and(right));
      case BIT_OR -> whole(type, left.or(right));
      case BIT_XOR -> whole(type, left.xor(right));
      case BIT_NOT -> whole(type, wrapped(type, left.not()));
      case SHIFT_LEFT -> whole(type, wrapped(type, left.shiftLeft(distance)));
      case SHIFT_RIGHT -> whole(type, left.shiftRight(distance));
      case SHIFT_RIGHT_UNSIGNED ->
          whole(type, wrapped(type, left.mod(MODULUS).shiftRight(distance)));
      case LOGICAL_AND -> truth(leftHolds && rightHolds);
      case LOGICAL_OR -> truth(leftHolds || rightHolds);
      case LOGICAL_XOR -> truth(leftHolds != rightHolds);
      case LOGICAL_NOT -> truth(!leftHolds);
      default -> throw new IllegalArgumentException(operator + " of integers");
    };
  }

  private static double floating(ScalarOperator operator, double left, double right) {
    return switch (operator) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> right == 0 ? Double.NaN : left / right;
      case POWER -> left == 0 && right < 0 ? Double.NaN : StrictMath.pow(left, right);
      case NEGATE -> -left;
      default -> RealFunctions.apply(operator, left, right);
    };
  }

  private static BigInteger power(BigInteger base, BigInteger exponent) {
    // Past 64, only the exponent's parity matters to whether and how the result fits.
    int parity = exponent.testBit(0) ? 1 : 0;
    int size = exponent.abs().min(BigInteger.valueOf(Long.SIZE + parity)).intValue();
    return exponent.signum() < 0 ? ONE.divide(nonZero(base.pow(size))) : base.pow(size);
  }

  /** The value of the type that has the same lowest 64 bits. */
  private static BigInteger wrapped(Type type, BigInteger value) {
    return type == Type.UNSIGNED ? value.mod(MODULUS) : BigInteger.valueOf(value.longValue());
  }

  private static BigInteger nonZero(BigInteger divisor) {
    if (divisor.equals(ZERO)) {
      throw new UndefinedValue();
    }
    return divisor;
  }
}
