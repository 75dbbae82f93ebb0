package org.accrete.compiler.check;

import java.math.BigDecimal;
import java.util.Set;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;

/** The values of constants. A whole numeral takes whichever numeric type its place needs. */
final class ConstantTyping {
  private ConstantTyping() {}

  static Set<Type> candidates(Argument.Constant constant) {
    return switch (constant.kind()) {
      case STRING -> Set.of(Type.SYMBOL);
      case FLOAT -> Set.of(Type.FLOAT);
      case UNSIGNED -> Set.of(Type.UNSIGNED);
      default -> TypeVariable.NUMERIC;
    };
  }

  static Term.Value value(Argument.Constant constant, Type type) {
    SourceSpan span = constant.span();
    if (!candidates(constant).contains(type)) {
      throw span.error(
          "type mismatch: " + span.quoted() + " is not " + TypeVariable.describe(type),
          "write " + TypeVariable.describe(type) + "; only symbols go in double quotes");
    }
    if (type == Type.SYMBOL) {
      return new Term.Text(constant.text());
    }
    try {
      long bits =
          type == Type.FLOAT && !isDecimal(constant.text())
              ? Double.doubleToRawLongBits(
                  (double) Values.parseNumeric(Type.NUMBER, constant.text()))
              : Values.parseNumeric(type, constant.text());
      return new Term.Constant(bits, type);
    } catch (NumberFormatException _) {
      throw span.error(
          span.quoted() + " is out of range for " + TypeVariable.describe(type), range(type));
    }
  }

  /** A value that is stored or matched. A whole number of up to 64 bits may be an id. */
  static Term.Value datum(Argument.Constant constant, Type type) {
    Term.Value value = value(constant, type);
    String text = constant.text();
    if (type == Type.FLOAT && (!isDecimal(text) || text.matches("-?\\d+"))) {
      BigDecimal whole =
          isDecimal(text)
              ? new BigDecimal(text)
              : BigDecimal.valueOf(Values.parseNumeric(Type.NUMBER, text));
      if (whole.toBigInteger().bitLength() <= Long.SIZE
          && whole.compareTo(new BigDecimal(whole.doubleValue())) != 0
          && whole.compareTo(BigDecimal.valueOf(whole.doubleValue())) != 0) {
        throw constant
            .span()
            .error(
                constant.span().quoted() + " has too many digits for a float",
                "declare ids as number, or add .0 if it may be rounded");
      }
    }
    return value;
  }

  /** Of a quantile. */
  static double fraction(Argument written) {
    if (written instanceof Argument.Constant constant
        && value(constant, Type.FLOAT) instanceof Term.Constant(long bits, _)) {
      double fraction = Double.longBitsToDouble(bits);
      if (fraction >= 0 && fraction <= 1) {
        return fraction;
      }
    }
    throw written
        .span()
        .error(
            "a quantile needs a constant or a parameter from 0 to 1, not "
                + written.span().quoted(),
            "write the 16th percentile as `quantile(0.16) x : { ... }`");
  }

  private static boolean isDecimal(String numeral) {
    return !numeral.contains("x") && !numeral.contains("b");
  }

  private static String range(Type type) {
    return switch (type) {
      case NUMBER ->
          "use a value from " + Long.MIN_VALUE + " to " + Long.MAX_VALUE + ", or another type";
      case UNSIGNED -> "use a value from 0 to " + Long.toUnsignedString(-1) + ", or another type";
      default -> "use a decimal value of at most " + Double.MAX_VALUE;
    };
  }
}
