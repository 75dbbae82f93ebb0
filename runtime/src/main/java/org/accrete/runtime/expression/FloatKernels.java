package org.accrete.runtime.expression;

import static java.lang.Double.longBitsToDouble;
import static org.accrete.core.plan.EvaluationError.Kind.DIVISION_BY_ZERO;
import static org.accrete.core.plan.EvaluationError.Kind.NOT_A_NUMBER;

import org.accrete.core.columns.Values;
import org.accrete.core.plan.ScalarOperator;

/**
 * Arithmetic on floats. The infinities are values; NaN and -0.0 are not, so they never leave here.
 */
final class FloatKernels {
  private FloatKernels() {}

  static ExpressionKernel of(ScalarOperator operator) {
    return switch (operator) {
      case ADD -> FloatKernels::add;
      case SUBTRACT -> FloatKernels::subtract;
      case MULTIPLY -> FloatKernels::multiply;
      case DIVIDE -> FloatKernels::divide;
      case POWER -> ExpressionKernel.checked(FloatKernels::power);
      case ABS -> ExpressionKernel.total((value, _) -> value & Long.MAX_VALUE);
      case NEGATE -> ExpressionKernel.total((value, _) -> Values.ofFloat(-longBitsToDouble(value)));
      default -> throw ExpressionKernel.undefined(operator);
    };
  }

  private static void add(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      out[row] = bits(longBitsToDouble(left[row]) + longBitsToDouble(right[row]), row, errors);
    }
  }

  private static void subtract(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      out[row] = bits(longBitsToDouble(left[row]) - longBitsToDouble(right[row]), row, errors);
    }
  }

  private static void multiply(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      out[row] = bits(longBitsToDouble(left[row]) * longBitsToDouble(right[row]), row, errors);
    }
  }

  private static void divide(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      out[row] = quotient(left[row], right[row], row, errors);
    }
  }

  private static long quotient(long left, long right, int row, RowErrors errors) {
    double divisor = longBitsToDouble(right);
    return divisor == 0
        ? errors.raise(row, DIVISION_BY_ZERO)
        : bits(longBitsToDouble(left) / divisor, row, errors);
  }

  /** {@code Math.pow} may differ in its last bit from one processor to another. */
  private static long power(long left, long right, int row, RowErrors errors) {
    double base = longBitsToDouble(left);
    double exponent = longBitsToDouble(right);
    return base == 0 && exponent < 0
        ? errors.raise(row, DIVISION_BY_ZERO)
        : bits(StrictMath.pow(base, exponent), row, errors);
  }

  static long bits(double value, int row, RowErrors errors) {
    return Double.isNaN(value) ? errors.raise(row, NOT_A_NUMBER) : Values.ofFloat(value);
  }
}
