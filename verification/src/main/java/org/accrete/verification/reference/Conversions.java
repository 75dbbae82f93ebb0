package org.accrete.verification.reference;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;

/**
 * The {@code to_*} operators. The language defines those to and from symbols as what fact files
 * hold, so here too they are {@link Values}' reading and printing.
 */
final class Conversions {
  private Conversions() {}

  static Value convert(Value value, Type type) {
    return switch (value) {
      case Value.Whole(BigInteger whole) ->
          switch (type) {
            case NUMBER, UNSIGNED -> Arithmetic.whole(type, whole);
            case FLOAT -> new Value.Real(whole.doubleValue());
            case SYMBOL -> Value.of(whole.toString());
          };
      case Value.Real(double real) ->
          switch (type) {
            case NUMBER, UNSIGNED -> Arithmetic.whole(type, truncated(real));
            case FLOAT -> value;
            case SYMBOL ->
                Value.of(
                    Values.print(
                        Type.FLOAT, Double.doubleToLongBits(real), new SymbolDictionary()));
          };
      case Value.Symbol symbol -> type == Type.SYMBOL ? value : parsed(symbol.toString(), type);
    };
  }

  private static BigInteger truncated(double real) {
    if (Double.isInfinite(real)) {
      throw new UndefinedValue();
    }
    return new BigDecimal(real).toBigInteger();
  }

  private static Value parsed(String text, Type type) {
    try {
      return Value.decode(type, Values.parseNumeric(type, text), new SymbolDictionary());
    } catch (NumberFormatException _) {
      throw new UndefinedValue();
    }
  }
}
