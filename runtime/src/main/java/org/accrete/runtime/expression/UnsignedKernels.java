package org.accrete.runtime.expression;

import static org.accrete.core.plan.EvaluationError.Kind.DIVISION_BY_ZERO;
import static org.accrete.core.plan.EvaluationError.Kind.OVERFLOW;

import java.util.function.LongBinaryOperator;
import org.accrete.core.plan.ScalarOperator;

/** Arithmetic on unsigned values, for which falling below zero is an overflow too. */
final class UnsignedKernels {
  private UnsignedKernels() {}

  static ExpressionKernel of(ScalarOperator operator) {
    return switch (operator) {
      case ADD -> UnsignedKernels::add;
      case SUBTRACT -> UnsignedKernels::subtract;
      case MULTIPLY -> ExpressionKernel.checked(UnsignedKernels::product);
      case DIVIDE -> dividing(Long::divideUnsigned);
      case MODULO -> dividing(Long::remainderUnsigned);
      case ABS -> ExpressionKernel.total((value, _) -> value);
      case POWER ->
          ExpressionKernel.checked((base, exponent, row, errors) ->
              IntegerPowers.bySquaring(base, exponent, UnsignedKernels::product, row, errors));
      default -> throw ExpressionKernel.undefined(operator);
    };
  }

  private static void add(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      long sum = left[row] + right[row];
      out[row] = Long.compareUnsigned(sum, left[row]) < 0 ? errors.raise(row, OVERFLOW) : sum;
    }
  }

  private static void subtract(long[] left, long[] right, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      boolean borrows = Long.compareUnsigned(left[row], right[row]) < 0;
      out[row] = borrows ? errors.raise(row, OVERFLOW) : left[row] - right[row];
    }
  }

  private static long product(long left, long right, int row, RowErrors errors) {
    return Math.unsignedMultiplyHigh(left, right) == 0 ? left * right : errors.raise(row, OVERFLOW);
  }

  private static ExpressionKernel dividing(LongBinaryOperator division) {
    return ExpressionKernel.checked((left, right, row, errors) ->
        right == 0 ? errors.raise(row, DIVISION_BY_ZERO) : division.applyAsLong(left, right));
  }
}
