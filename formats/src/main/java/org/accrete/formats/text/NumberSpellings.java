package org.accrete.formats.text;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileErrors;

/** The ways in which numpy, pandas, R, Fortran and spreadsheets write a number, or its absence. */
public final class NumberSpellings {
  private static final Pattern MISSING =
      Pattern.compile("(?i)|[-+]?nan|-+|\\?|#?n/?a|<na>|null|none|\\\\N");
  private static final Pattern BOOLEAN =
      Pattern.compile("(?i)(t|true|\\.true\\.)|f|false|\\.false\\.");

  /** Fortran has other letters for an exponent, and leaves the letter out before three digits. */
  private static final Pattern FORTRAN =
      Pattern.compile("([-+]?+[\\d.]++)[dDqQ]([-+]?+\\d++)|([-+]?+\\d?\\.\\d++)([-+]\\d{3})");

  private static final Pattern LONG_INTEGER = Pattern.compile("[-+]?+0*+(\\d{16,}+)");

  private static final BigDecimal FIRST_INEXACT = BigDecimal.valueOf(1L << Double.PRECISION);

  /** R shortens 100000 to 1e+05. C's %g, which rounds, uses an exponent only from a million. */
  private static final BigDecimal FIRST_ROUNDED = BigDecimal.valueOf(1_000_000);

  private static final int LONGEST_WHOLE_FLOAT = 64;

  /** A whole number whose last digits a float may have lost. */
  static final class Rounded extends NumberFormatException {
    private static final long serialVersionUID = 1;

    Rounded(String text) {
      super("'" + text + "'" + FileErrors.MAY_BE_ROUNDED);
    }
  }

  private NumberSpellings() {}

  public static boolean isMissing(String text) {
    return !startsWithDigit(text) && MISSING.matcher(text).matches();
  }

  static boolean isBoolean(String text) {
    return BOOLEAN.matcher(text).matches();
  }

  /** Throws {@link NumberFormatException}, with a message fit for users, if it is not a value. */
  public static long parse(DeclaredColumn column, String text) {
    Type type = column.type();
    boolean wraps = type == Type.NUMBER && column.wrapsUnsigned() && !text.startsWith("-");
    long value = parse(wraps ? Type.UNSIGNED : type, text);
    if (type == Type.FLOAT && !column.mayRound()) {
      requireEveryDigit(text, Math.abs(Double.longBitsToDouble(value)));
    }
    return value;
  }

  /** An integer must be the float exactly, or its shortest spelling, as results have it. */
  private static void requireEveryDigit(String text, double size) {
    Matcher integer = LONG_INTEGER.matcher(text);
    if (integer.matches()) {
      BigDecimal given = new BigDecimal(integer.group(1));
      if (given.compareTo(new BigDecimal(size)) != 0
          && given.compareTo(BigDecimal.valueOf(size)) != 0) {
        throw new NumberFormatException("'" + text + "' is an integer that a float would round");
      }
    }
  }

  private static long parse(Type type, String text) {
    String usual = text;
    if (text.chars().anyMatch(each -> each > '9' && each != 'e' && each != 'E')
        || isSignedAtEnd(text)) {
      // Above floats, T and F are the names of a time and a flux.
      usual = type == Type.FLOAT && text.length() == 1 ? text : respelled(text);
    }
    boolean isFloat =
        usual.indexOf('x') < 0
            && (usual.contains(".") || usual.contains("e") || usual.contains("E"));
    OptionalLong whole = type != Type.FLOAT && isFloat ? whole(usual) : OptionalLong.empty();
    return whole.isPresent() && (type == Type.NUMBER || whole.getAsLong() >= 0)
        ? whole.getAsLong()
        : Values.parseNumeric(type, usual);
  }

  /** What to do about a field that {@link #parse} refused. */
  static String remedy(Type type, String text) {
    if (type == Type.FLOAT && LONG_INTEGER.matcher(text).matches()) {
      return "Declare ids number or unsigned. Write a quantity with a point or an exponent.";
    }
    if (text.matches("\\*+|##+")) {
      return "The number was too wide for its field. Write the file again with a wider one.";
    }
    return text.matches("[-+]?[\\d.]++,[\\d.,]++([eE][-+]?\\d+)?")
        ? "Write numbers with a decimal point, and with no marks between thousands."
        : "Correct the value or the type; if this is a header, say headers=true.";
  }

  private static boolean startsWithDigit(String text) {
    return !text.isEmpty() && Character.isDigit(text.charAt(0));
  }

  private static boolean isSignedAtEnd(String text) {
    return text.startsWith("-", text.length() - 4) || text.startsWith("+", text.length() - 4);
  }

  private static String respelled(String text) {
    Matcher flag = BOOLEAN.matcher(text);
    if (flag.matches()) {
      return flag.group(1) == null ? "0" : "1";
    }
    Matcher fortran = FORTRAN.matcher(text);
    return fortran.matches() ? fortran.replaceFirst("$1$3e$2$4") : text;
  }

  /** Empty unless the float is whole. Its digits must reach the units, and a float must hold it. */
  private static OptionalLong whole(String text) {
    BigDecimal value;
    try {
      value = new BigDecimal(text.length() > LONGEST_WHOLE_FLOAT ? "" : text);
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
    if (value.signum() == 0) {
      return OptionalLong.of(0);
    } else if (value.scale() >= value.precision()) {
      return OptionalLong.empty();
    }
    if (value.abs().compareTo(value.scale() < 0 ? FIRST_ROUNDED : FIRST_INEXACT) >= 0
        || (value.scale() < 0 && value.precision() > 1)) {
      throw new Rounded(text);
    }
    BigDecimal units = value.setScale(0, RoundingMode.DOWN);
    return units.compareTo(value) == 0 ? OptionalLong.of(units.longValue()) : OptionalLong.empty();
  }
}
