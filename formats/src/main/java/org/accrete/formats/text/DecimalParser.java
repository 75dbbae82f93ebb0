package org.accrete.formats.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.accrete.core.columns.Type;

/**
 * Reads plain decimal numbers eight digits at a time. It declines anything unusual or near a limit,
 * which is left to {@link NumberSpellings}.
 */
final class DecimalParser {
  static final int DECLINED = -1;

  /** How far past the end of a line it may look. */
  static final int LOOKAHEAD_BYTES = 32;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ZEROS = 0x3030303030303030L;
  private static final long[] POWERS_OF_TEN = new long[19];

  /** So many fit in 64 bits. numpy writes exactly as many. */
  private static final int MOST_DIGITS = 19;

  /** The first sixteen of the twenty digits of 2^64. */
  private static final long LARGEST_PREFIX = 1844674407370955L;

  static {
    POWERS_OF_TEN[0] = 1;
    for (int i = 1; i < POWERS_OF_TEN.length; i++) {
      POWERS_OF_TEN[i] = POWERS_OF_TEN[i - 1] * 10;
    }
  }

  /** The last number read. */
  long value;

  /** Reads a number of any type but symbol, and returns where it ends, or {@link #DECLINED}. */
  int read(Type type, byte[] text, int at) {
    if (type == Type.UNSIGNED) {
      return magnitude(text, at);
    }
    int minus = text[at] == '-' ? 1 : 0;
    int end = magnitude(text, at + minus);
    if (end == DECLINED || value < 0) {
      return DECLINED;
    }
    if (type == Type.FLOAT || text[end] == '.') {
      return fraction(type, text, end, value == 0 ? 0 : end - at - minus, minus);
    }
    // Random ids make the sign unpredictable, so it is applied without a branch.
    value = (value ^ -minus) + minus;
    return end;
  }

  /** Reads what follows the whole digits. */
  private int fraction(Type type, byte[] text, int point, int wholeDigits, int minus) {
    long whole = value;
    boolean hasPoint = text[point] == '.';
    int end = hasPoint ? magnitude(text, point + 1) : point;
    int places = hasPoint ? end - point - 1 : 0;
    if (end == DECLINED || Math.max(1, wholeDigits) + places > MOST_DIGITS) {
      return DECLINED;
    }
    long digits = hasPoint ? whole * POWERS_OF_TEN[places] + value : whole;
    long power = -places;
    if (text[end] == 'e' || text[end] == 'E') {
      byte sign = text[end + 1];
      end = magnitude(text, end + (sign == '-' || sign == '+' ? 2 : 1));
      if (end == DECLINED || value != (value & 0xFFF)) {
        return DECLINED;
      }
      power += sign == '-' ? -value : value;
    } else if (!hasPoint && digits >>> Double.PRECISION != 0) {
      return DECLINED;
    }
    return (type == Type.FLOAT
            ? takeFloat(digits, (int) power, minus)
            : takeWhole(digits, (int) -power, minus))
        ? end
        : DECLINED;
  }

  private boolean takeFloat(long digits, int power, int minus) {
    double nearest = NearestFloat.of(digits, power);
    value = Double.doubleToRawLongBits(nearest) | (long) minus << 63;
    return !Double.isNaN(nearest);
  }

  private boolean takeWhole(long digits, int places, int minus) {
    if (places < 0 || places >= POWERS_OF_TEN.length) {
      return false;
    }
    long units = Long.divideUnsigned(digits, POWERS_OF_TEN[places]);
    value = minus == 0 ? units : -units;
    return units * POWERS_OF_TEN[places] == digits && units >>> Double.PRECISION == 0;
  }

  private int magnitude(byte[] text, int at) {
    long word = (long) WORDS.get(text, at) ^ ZEROS;
    int count = leadingDigits(word);
    if (count < 8) {
      value = number(word, count);
      return count == 0 ? DECLINED : at + count;
    }
    long prefix = number(word, 8);
    word = (long) WORDS.get(text, at + 8) ^ ZEROS;
    count = leadingDigits(word);
    prefix = prefix * POWERS_OF_TEN[count] + number(word, count);
    if (count < 8) {
      value = prefix;
      return at + 8 + count;
    }
    word = (long) WORDS.get(text, at + 16) ^ ZEROS;
    count = leadingDigits(word);
    value = prefix * POWERS_OF_TEN[count] + number(word, count);
    return count < 4 || (count == 4 && prefix < LARGEST_PREFIX) ? at + 16 + count : DECLINED;
  }

  /** Adding 0x76 sets a byte's top bit exactly if it is above 9. */
  private static int leadingDigits(long word) {
    return Long.numberOfTrailingZeros(((word + 0x7676767676767676L) | word) & 0x8080808080808080L)
        >>> 3;
  }

  /** Combines neighbouring digits, then pairs, then fours. Two shifts, so that 0 digits give 0. */
  private static long number(long word, int count) {
    int half = 32 - 4 * count;
    long x = word << half << half;
    x = (x * 10 + (x >>> 8)) & 0x00FF00FF00FF00FFL;
    x = (x * 100 + (x >>> 16)) & 0x0000FFFF0000FFFFL;
    return (x * 10000 + (x >>> 32)) & 0xFFFFFFFFL;
  }
}
