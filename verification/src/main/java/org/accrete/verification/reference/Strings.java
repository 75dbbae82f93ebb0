package org.accrete.verification.reference;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigInteger;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.ScalarOperator;

/** The operators on symbols. Patterns must be ones that Java reads as the engine does. */
final class Strings {
  private Strings() {}

  static Value apply(ScalarOperator operator, String first, List<Value> operands) {
    Value last = operands.getLast();
    return switch (operator) {
      case CAT -> new Value.Symbol(first + ((Value.Symbol) last).bytes());
      case STRLEN -> Value.of(first.length());
      case SUBSTR -> new Value.Symbol(substring(first, number(operands.get(1)), number(last)));
      case CONTAINS -> Arithmetic.truth(((Value.Symbol) last).bytes().contains(first));
      case MATCH -> Arithmetic.truth(matches(first, ((Value.Symbol) last).bytes()));
      default -> throw new IllegalArgumentException(operator + " of symbols");
    };
  }

  private static String substring(String bytes, long start, long length) {
    if (start < 0 || start > bytes.length()) {
      return "";
    }
    String rest = bytes.substring((int) start);
    return length < 0 || length > rest.length() ? rest : rest.substring(0, (int) length);
  }

  private static boolean matches(String pattern, String text) {
    try {
      return Pattern.matches(characters(pattern), characters(text));
    } catch (PatternSyntaxException _) {
      throw new UndefinedValue();
    }
  }

  private static String characters(String bytes) {
    return Values.withEveryByte(bytes.getBytes(ISO_8859_1));
  }

  private static long number(Value value) {
    BigInteger number = ((Value.Whole) value).value();
    return number.longValueExact();
  }
}
