package org.accrete.core.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.regex.Pattern;

/**
 * Values as text. Any number that {@link #print} writes, {@link #parseNumeric} reads back to the
 * same bits.
 */
public final class Values {
  private static final int REPLACEMENT_CHARACTER = 0xfffd;
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?+(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?+\\d++)?+");
  private static final Pattern INFINITY = Pattern.compile("(?i)[+-]?inf(?:inity)?");

  private Values() {}

  public static String print(Type type, long value, SymbolDictionary symbols) {
    return switch (type) {
      case NUMBER -> Long.toString(value);
      case UNSIGNED -> Long.toUnsignedString(value);
      case FLOAT -> printFloat(Double.longBitsToDouble(value));
      case SYMBOL -> symbols.text(value);
    };
  }

  /** Throws {@link NumberFormatException}, with a message fit for users, if it is not a value. */
  public static long parseNumeric(Type type, String text) {
    return type == Type.FLOAT ? ofFloat(parseFloat(text)) : parseInteger(type, text);
  }

  /**
   * The float as a column holds it. Values are compared, hashed and ordered by their bits, so there
   * may be only one zero. Adding 0.0 turns -0.0 into it, and changes nothing else.
   */
  public static long ofFloat(double value) {
    return Double.doubleToRawLongBits(value + 0.0);
  }

  /** The fewest digits that read back the same, laid out as C's {@code %.17g} would. */
  private static String printFloat(double value) {
    String sign = Double.doubleToRawLongBits(value) < 0 ? "-" : "";
    if (value == 0 || !Double.isFinite(value)) {
      return Double.isNaN(value) ? "nan" : sign + (value == 0 ? "0" : "inf");
    }
    String shortest = Double.toString(Math.abs(value));
    if (Math.abs(value) < Double.MIN_NORMAL) {
      // Java gives two digits where they are closer than one, even if one is enough.
      BigDecimal oneDigit = new BigDecimal(Math.abs(value)).round(new MathContext(1));
      shortest = oneDigit.doubleValue() == Math.abs(value) ? oneDigit.toString() : shortest;
    }
    int mark = shortest.indexOf('E');
    int end = mark < 0 ? shortest.length() : mark;
    String digits = shortest.substring(0, shortest.startsWith(".0", end - 2) ? end - 2 : end);
    return sign
        + (mark < 0
            ? digits
            : scaled(digits, Integer.parseInt(shortest, mark + 1, shortest.length(), 10)));
  }

  /** Lays out a mantissa such as 1.5 with its exponent. */
  private static String scaled(String mantissa, int exponent) {
    if (exponent < -4 || exponent >= 17) {
      return mantissa
          + (exponent < 0 ? "e-" : "e+")
          + (Math.abs(exponent) < 10 ? "0" : "")
          + Math.abs(exponent);
    }
    String digits = mantissa.replace(".", "");
    int whole = exponent + 1;
    if (whole <= 0) {
      return "0." + "0".repeat(-whole) + digits;
    }
    return digits.length() <= whole
        ? digits + "0".repeat(whole - digits.length())
        : digits.substring(0, whole) + "." + digits.substring(whole);
  }

  private static double parseFloat(String text) {
    if (DECIMAL.matcher(text).matches()) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw new NumberFormatException("'" + text + "' is too large for a float");
      }
      return value;
    }
    if (INFINITY.matcher(text).matches()) {
      return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    throw new NumberFormatException("'" + text + "' is not a float");
  }

  private static long parseInteger(Type type, String text) {
    boolean negative = text.startsWith("-");
    int start = negative || text.startsWith("+") ? 1 : 0;
    int radix = text.startsWith("0x", start) ? 16 : text.startsWith("0b", start) ? 2 : 10;
    String digits = text.substring(radix == 10 ? start : start + 2);
    String noun = type == Type.NUMBER ? "a number" : "an unsigned";
    if (digits.isEmpty()
        || !digits.chars().allMatch(c -> c < 128 && Character.digit(c, radix) >= 0)) {
      throw new NumberFormatException("'" + text + "' is not " + noun);
    }
    String signed = negative ? "-" + digits : digits;
    try {
      return type == Type.NUMBER
          ? Long.parseLong(signed, radix)
          : Long.parseUnsignedLong(signed, radix);
    } catch (NumberFormatException _) {
      throw new NumberFormatException("'" + text + "' is out of range for " + noun);
    }
  }

  /** A byte that is not UTF-8 becomes a lone surrogate, as in Python, so symbols stay distinct. */
  public static String withEveryByte(byte[] symbol) {
    String replacing = new String(symbol, UTF_8);
    if (replacing.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return replacing;
    }
    ByteBuffer bytes = ByteBuffer.wrap(symbol);
    CharBuffer text = CharBuffer.allocate(symbol.length);
    CharsetDecoder decoder = UTF_8.newDecoder();
    while (decoder.decode(bytes, text, true).isError()) {
      text.put((char) (Character.MIN_LOW_SURROGATE + Byte.toUnsignedInt(bytes.get())));
    }
    return text.flip().toString();
  }
}
