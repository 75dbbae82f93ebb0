package org.accrete.runtime.expression;

import static java.lang.Double.longBitsToDouble;

import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import org.accrete.core.plan.ScalarOperator;

/**
 * The mathematical functions. {@link StrictMath} fixes every bit of each result, so a row that is
 * derived again on another processor, or after the JIT has compiled the loop, is the same row.
 */
final class MathKernels {
  private static final double LOG_OF_2 = StrictMath.log(2);
  private static final double SQRT_OF_2 = StrictMath.sqrt(2);

  /** Scaling by 2 to this power makes any subnormal float normal. */
  private static final int SUBNORMAL_SHIFT = 54;

  /** Beyond this, 1 adds nothing to a square, which could overflow. */
  private static final double LARGE = 0x1p28;

  private MathKernels() {}

  static ExpressionKernel of(ScalarOperator operator) {
    return switch (operator) {
      case SQRT -> unary(StrictMath::sqrt);
      case CBRT -> unary(StrictMath::cbrt);
      case EXP -> unary(StrictMath::exp);
      case LOG -> unary(StrictMath::log);
      case LOG10 -> unary(StrictMath::log10);
      case SIN -> unary(StrictMath::sin);
      case COS -> unary(StrictMath::cos);
      case TAN -> unary(StrictMath::tan);
      case ASIN -> unary(StrictMath::asin);
      case ACOS -> unary(StrictMath::acos);
      case ATAN -> unary(StrictMath::atan);
      case SINH -> unary(StrictMath::sinh);
      case COSH -> unary(StrictMath::cosh);
      case TANH -> unary(StrictMath::tanh);
      case ASINH -> unary(MathKernels::asinh);
      case ACOSH -> unary(MathKernels::acosh);
      case ATANH -> unary(MathKernels::atanh);
      case FLOOR -> unary(StrictMath::floor);
      case CEIL -> unary(StrictMath::ceil);
      case LOG2 -> unary(MathKernels::log2);
      case ROUND -> unary(MathKernels::round);
      case ATAN2 -> binary(StrictMath::atan2);
      case HYPOT -> binary(StrictMath::hypot);
      default -> throw ExpressionKernel.undefined(operator);
    };
  }

  /** Whether {@code range(from, to, step)} would meet a float to which the step adds nothing. */
  static boolean isStepTooSmall(double from, double to, double step) {
    boolean advances = step > 0 ? from < to : step < 0 && from > to;
    double largest = Math.max(Math.abs(from), Math.abs(Math.nextAfter(to, from)));
    return advances && 2 * Math.abs(step) <= Math.ulp(largest);
  }

  /** Takes the exponent apart first, so that powers of two give whole numbers. */
  private static double log2(double value) {
    if (value > 0 && value < Double.MIN_NORMAL) {
      return log2(Math.scalb(value, SUBNORMAL_SHIFT)) - SUBNORMAL_SHIFT;
    }
    int exponent = Math.getExponent(value);
    if (Math.scalb(value, -exponent) > SQRT_OF_2) {
      exponent++;
    }
    return exponent + StrictMath.log(Math.scalb(value, -exponent)) / LOG_OF_2;
  }

  private static double asinh(double value) {
    double size = Math.abs(value);
    return Math.copySign(
        size > LARGE
            ? StrictMath.log(size) + LOG_OF_2
            : StrictMath.log1p(size + size * size / (1 + StrictMath.sqrt(1 + size * size))),
        value);
  }

  private static double acosh(double value) {
    double excess = value < 1 ? Double.NaN : value - 1;
    return value > LARGE
        ? StrictMath.log(value) + LOG_OF_2
        : StrictMath.log1p(excess + StrictMath.sqrt(excess * (excess + 2)));
  }

  private static double atanh(double value) {
    return (StrictMath.log1p(value) - StrictMath.log1p(-value)) / 2;
  }

  /** Halves go away from zero, as in C. */
  private static double round(double value) {
    double size = Math.abs(value);
    double below = Math.floor(size);
    return Math.copySign(size - below >= 0.5 ? below + 1 : below, value);
  }

  private static ExpressionKernel unary(DoubleUnaryOperator function) {
    return binary((value, _) -> function.applyAsDouble(value));
  }

  private static ExpressionKernel binary(DoubleBinaryOperator function) {
    return ExpressionKernel.checked((left, right, row, errors) ->
        FloatKernels.bits(
            function.applyAsDouble(longBitsToDouble(left), longBitsToDouble(right)), row, errors));
  }
}
