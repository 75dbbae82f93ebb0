package org.accrete.engine.expression;

import static org.accrete.language.plan.Fault.Kind.BAD_ARGUMENT;
import static org.accrete.language.plan.Fault.Kind.OVERFLOW;

import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.columns.Values;

/**
 * The {@code to_*} conversions. A value that the new type cannot hold is a fault, never wrapped.
 */
final class ConversionKernels {
  private ConversionKernels() {}

  static Kernel of(Type from, Type to, Symbols symbols) {
    if (from == to) {
      return Kernel.total((value, _) -> value);
    }
    if (from == Type.SYMBOL) {
      return Kernel.checked(
          (symbol, _, row, faults) -> parse(to, symbols.text(symbol), row, faults));
    }
    return switch (to) {
      case SYMBOL -> Kernel.total((value, _) -> symbols.intern(Values.print(from, value, symbols)));
      case FLOAT ->
          Kernel.total((value, _) -> Double.doubleToRawLongBits(nearestFloat(from, value)));
      case NUMBER, UNSIGNED ->
          from == Type.FLOAT
              ? Kernel.checked((bits, _, row, faults) ->
                  truncate(to, Double.longBitsToDouble(bits), row, faults))
              : Kernel.checked(
                  (value, _, row, faults) -> value < 0 ? faults.raise(row, OVERFLOW) : value);
    };
  }

  private static long parse(Type type, String text, int row, RowFaults faults) {
    try {
      return Values.parseNumeric(type, text);
    } catch (NumberFormatException _) {
      return faults.raise(row, BAD_ARGUMENT);
    }
  }

  private static double nearestFloat(Type type, long value) {
    if (type == Type.NUMBER || value >= 0) {
      return (double) value;
    }
    // Halving keeps the lowest bit, since it can decide which way a near tie rounds.
    return 2 * (double) ((value >>> 1) | (value & 1));
  }

  private static long truncate(Type type, double value, int row, RowFaults faults) {
    boolean fits =
        type == Type.NUMBER ? value >= -0x1p63 && value < 0x1p63 : value > -1 && value < 0x1p64;
    if (!fits) {
      return faults.raise(row, OVERFLOW);
    }
    return value < 0x1p63 ? (long) value : (long) (value - 0x1p64);
  }
}
