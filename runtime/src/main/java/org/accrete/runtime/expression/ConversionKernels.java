package org.accrete.runtime.expression;

import static org.accrete.core.plan.EvaluationError.Kind.BAD_ARGUMENT;
import static org.accrete.core.plan.EvaluationError.Kind.OVERFLOW;

import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;

/**
 * The {@code to_*} conversions. A value that the new type cannot hold is an error, never wrapped.
 */
final class ConversionKernels {
  private ConversionKernels() {}

  static ExpressionKernel of(Type from, Type to, SymbolDictionary symbols) {
    if (from == to) {
      return ExpressionKernel.total((value, _) -> value);
    }
    if (from == Type.SYMBOL) {
      return ExpressionKernel.checked(
          (symbol, _, row, errors) -> parse(to, symbols.text(symbol), row, errors));
    }
    if (from == Type.FLOAT && to == Type.NUMBER) {
      return ConversionKernels::truncateAll;
    }
    return switch (to) {
      case SYMBOL ->
          ExpressionKernel.total((value, _) -> symbols.intern(Values.print(from, value, symbols)));
      case FLOAT ->
          ExpressionKernel.total(
              (value, _) -> Double.doubleToRawLongBits(nearestFloat(from, value)));
      case NUMBER, UNSIGNED ->
          from == Type.FLOAT
              ? ExpressionKernel.checked((bits, _, row, errors) ->
                  truncate(to, Double.longBitsToDouble(bits), row, errors))
              : ExpressionKernel.checked(
                  (value, _, row, errors) -> value < 0 ? errors.raise(row, OVERFLOW) : value);
    };
  }

  private static long parse(Type type, String text, int row, RowErrors errors) {
    try {
      return Values.parseNumeric(type, text);
    } catch (NumberFormatException _) {
      return errors.raise(row, BAD_ARGUMENT);
    }
  }

  private static double nearestFloat(Type type, long value) {
    if (type == Type.NUMBER || value >= 0) {
      return (double) value;
    }
    // Halving keeps the lowest bit, since it can decide which way a near tie rounds.
    return 2 * (double) ((value >>> 1) | (value & 1));
  }

  /** Every histogram does this. */
  private static void truncateAll(
      long[] floats, long[] unused, long[] out, int rows, RowErrors errors) {
    for (int row = 0; row < rows; row++) {
      double value = Double.longBitsToDouble(floats[row]);
      out[row] =
          Math.abs(value) < 0x1p63 ? (long) value : truncate(Type.NUMBER, value, row, errors);
    }
  }

  private static long truncate(Type type, double value, int row, RowErrors errors) {
    boolean fits =
        type == Type.NUMBER ? value >= -0x1p63 && value < 0x1p63 : value > -1 && value < 0x1p64;
    if (!fits) {
      return errors.raise(row, OVERFLOW);
    }
    return value < 0x1p63 ? (long) value : (long) (value - 0x1p64);
  }
}
