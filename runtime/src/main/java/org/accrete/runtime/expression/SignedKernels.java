package org.accrete.runtime.expression;

import static org.accrete.core.plan.EvaluationError.Kind.DIVISION_BY_ZERO;
import static org.accrete.core.plan.EvaluationError.Kind.OVERFLOW;

import org.accrete.core.plan.ScalarOperator;

/**
 * Arithmetic on numbers. Addition and subtraction only gather whether any row overflowed, which
 * leaves their loops without a branch; the rows are looked for afterwards.
 */
final class SignedKernels {
  private SignedKernels() {}

  static ExpressionKernel of(ScalarOperator operator) {
    return switch (operator) {
      case ADD -> SignedKernels::add;
      case SUBTRACT -> SignedKernels::subtract;
      case MULTIPLY -> SignedKernels::multiply;
      case DIVIDE -> ExpressionKernel.checked(SignedKernels::quotient);
      case MODULO ->
          ExpressionKernel.checked((left, right, row, errors) ->
              right == 0 ? errors.raise(row, DIVISION_BY_ZERO) : left % right);
      case POWER -> ExpressionKernel.checked(SignedKernels::power);
      case ABS ->
          ExpressionKernel.checked(
              (value, _, row, errors) -> product(value, value < 0 ? -1 : 1, row, errors));
      case NEGATE ->
          ExpressionKernel.checked((value, _, row, errors) -> product(value, -1, row, errors));
      default -> throw ExpressionKernel.undefined(operator);
    };
  }

  private static void add(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    long overflows = 0;
    for (int row = 0; row < rows; row++) {
      long sum = left[row] + right[row];
      overflows |= overflow(left[row], right[row], sum);
      out[row] = sum;
    }
    if (overflows < 0) {
      findOverflows(left, right, out, rows, errors);
    }
  }

  private static void subtract(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    long overflows = 0;
    for (int row = 0; row < rows; row++) {
      long difference = left[row] - right[row];
      overflows |= overflow(difference, right[row], left[row]);
      out[row] = difference;
    }
    if (overflows < 0) {
      findOverflows(out, right, left, rows, errors);
    }
  }

  /** Negative if the sum's sign differs from both addends'. */
  private static long overflow(long left, long right, long sum) {
    return (left ^ sum) & (right ^ sum);
  }

  private static void findOverflows(
      long[] left, long[] right, long[] sums, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      if (overflow(left[row], right[row], sums[row]) < 0) {
        errors.raise(row, OVERFLOW);
      }
    }
  }

  private static void multiply(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      out[row] = product(left[row], right[row], row, errors);
    }
  }

  private static long product(long left, long right, int row, RowErrors errors) {
    long low = left * right;
    return Math.multiplyHigh(left, right) == low >> 63 ? low : errors.raise(row, OVERFLOW);
  }

  private static long quotient(long left, long right, int row, RowErrors errors) {
    if (right == 0) {
      return errors.raise(row, DIVISION_BY_ZERO);
    }
    return right == -1 ? product(left, -1, row, errors) : left / right;
  }

  private static long power(long base, long exponent, int row, RowErrors errors) {
    if (exponent >= 0) {
      return IntegerPowers.bySquaring(base, exponent, SignedKernels::product, row, errors);
    }
    long reciprocal = quotient(1, base, row, errors);
    return exponent % 2 == 0 ? Math.abs(reciprocal) : reciprocal;
  }
}
