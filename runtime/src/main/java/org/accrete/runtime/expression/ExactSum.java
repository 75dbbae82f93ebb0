package org.accrete.runtime.expression;

import java.math.BigInteger;
import java.util.Arrays;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Reduction;

/**
 * A sum that loses nothing, so that it is the same in any order and any grouping. It is a row of
 * limbs: three that count, and then the digits of one long integer, 32 bits apart. A float is an
 * integer number of 2^-1074. The digits have room for 2^30 additions, and are carried before that
 * is used up. The last holds whatever is left, with the sign.
 *
 * <p>For a standard deviation, the sum of the squares follows in higher digits of the same integer.
 */
public final class ExactSum {
  /** The limb that counts rows. */
  private static final int COUNT = 0;

  private static final int DIGIT_BITS = 32;

  /** A part's name is its position, and then so many bits that tell its band. */
  private static final int BAND_NUMBER_BITS = 8;

  private static final int POSITIVE_INFINITIES = 1;
  private static final int NEGATIVE_INFINITIES = 2;
  private static final int FIRST_DIGIT = 3;
  private static final long DIGIT_MASK = 0xFFFFFFFFL;
  private static final int FRACTION_BITS = 52;
  private static final int INFINITE_EXPONENT = 0x7FF;
  private static final int LEAST_EXPONENT = -1074;

  private static final int SPARE_BITS = 2 * Long.SIZE;
  private static final int ADDITIONS_PER_CARRY = 1 << 29;

  private final Type type;
  private final boolean hasSquares;
  private final long[] limbs;

  /** A band has two to this many positions. Squares spread twice as wide. */
  private final int bandShift;

  private int additions;

  public ExactSum(Type type) {
    this(type, Reduction.Function.SUM);
  }

  /** One that keeps all that the function needs. */
  public ExactSum(Type type, Reduction.Function function) {
    this.type = type;
    hasSquares = function == Reduction.Function.STDDEV;
    bandShift = hasSquares ? 4 : 5;
    limbs = new long[FIRST_DIGIT + (hasSquares ? 3 * squareDigit() : type == Type.FLOAT ? 68 : 3)];
  }

  private int squareDigit() {
    return type == Type.FLOAT ? 68 : 4;
  }

  /** A value, or if {@code errorCode} is not 0, the reason why there is none. */
  public record Result(long value, int errorCode) {}

  /** A mean needs at least one row, and a standard deviation two. */
  public Result result(Reduction.Function function) {
    if (function == Reduction.Function.COUNT) {
      return new Result(count(), 0);
    } else if (function != Reduction.Function.SUM || type == Type.FLOAT) {
      double value =
          hasSquares ? deviation() : dividedBy(function == Reduction.Function.MEAN ? count() : 1);
      return Double.isNaN(value)
          ? new Result(0, EvaluationError.Kind.NOT_A_NUMBER.code())
          : new Result(Values.ofFloat(value), 0);
    }
    BigInteger value = integer();
    int room = type == Type.UNSIGNED ? Long.SIZE : Long.SIZE - 1;
    return value.bitLength() > room
        ? new Result(0, EvaluationError.Kind.OVERFLOW.code())
        : new Result(value.longValue(), 0);
  }

  public void clear() {
    Arrays.fill(limbs, 0);
    additions = 0;
  }

  /** Counts rows without adding values. */
  public void count(long rows) {
    limbs[COUNT] += rows;
  }

  public long count() {
    return limbs[COUNT];
  }

  public void add(long value) {
    long magnitude = magnitude(value);
    addTerm(magnitude, sign(value), position(value));
    if (hasSquares) {
      addTerm(magnitude * magnitude, 1, squarePosition(position(value)));
      addTerm(
          Math.unsignedMultiplyHigh(magnitude, magnitude),
          1,
          squarePosition(position(value)) + Long.SIZE);
    }
  }

  private void addTerm(long magnitude, long sign, int position) {
    int limb = position / DIGIT_BITS;
    int shift = position % DIGIT_BITS;
    addLimb(limb, sign * (magnitude << shift & DIGIT_MASK));
    addLimb(limb + 1, sign * (magnitude << shift >>> DIGIT_BITS));
    addLimb(limb + 2, sign * (magnitude >>> DIGIT_BITS >>> (DIGIT_BITS - shift)));
  }

  /** A value adds one <i>term</i>: this unsigned number, with a sign, at a position. */
  public long magnitude(long value) {
    if (type == Type.FLOAT) {
      return exponent(value) == INFINITE_EXPONENT ? 1 : significand(value);
    }
    return value * sign(value);
  }

  public long sign(long value) {
    boolean isCounted = type == Type.FLOAT && exponent(value) == INFINITE_EXPONENT;
    return type == Type.UNSIGNED || isCounted ? 1 : (value >> (Long.SIZE - 1)) | 1;
  }

  /** In bits from the start of the first limb. An infinity is counted in a limb of its own. */
  private int position(long value) {
    if (type == Type.FLOAT && exponent(value) == INFINITE_EXPONENT) {
      return (value < 0 ? NEGATIVE_INFINITIES : POSITIVE_INFINITIES) * DIGIT_BITS;
    }
    return FIRST_DIGIT * DIGIT_BITS + shift(value);
  }

  /** That of the lower word of the square of a magnitude that has this position. */
  private int squarePosition(int position) {
    return (FIRST_DIGIT + squareDigit()) * DIGIT_BITS + 2 * (position - FIRST_DIGIT * DIGIT_BITS);
  }

  /** Zero could lie anywhere, and is put among ordinary floats so that it opens no band. */
  private int shift(long value) {
    return type == Type.FLOAT
        ? Math.max(0, (value == 0 ? Double.MAX_EXPONENT : exponent(value)) - 1)
        : 0;
  }

  /** A <i>band</i> is a range of positions whose terms can be added up in 128 bits. */
  public int band(long value) {
    return position(value) >> bandShift;
  }

  /** How far the value's position lies above the first of its band. */
  public int shiftInBand(long value) {
    return position(value) & ((1 << bandShift) - 1);
  }

  /** Names a band's sum of values (0), or of the lower (1) or upper (2) words of their squares. */
  public long nameOfTerm(int band, int term) {
    int position = band << bandShift;
    return name(term == 0 ? position : squarePosition(position) + (term - 1) * Long.SIZE, band);
  }

  public static long nameOfCount(int band) {
    return name(COUNT * DIGIT_BITS, band);
  }

  public static long nameOfLimb(int limb) {
    return name(limb * DIGIT_BITS, 0);
  }

  private static long name(int position, int band) {
    return (long) position << BAND_NUMBER_BITS | band;
  }

  /** Adds a named part of another sum, which is a signed number of 128 bits. */
  public void addPart(long name, long high, long low) {
    int position = (int) (name >> BAND_NUMBER_BITS);
    int limb = position / DIGIT_BITS;
    int shift = position % DIGIT_BITS;
    if (shift == 0 && high == low >> (Long.SIZE - 1)) {
      addLimb(limb, low);
    } else {
      addLimb(limb, (low & DIGIT_MASK) << shift);
      addLimb(limb + 1, low >>> DIGIT_BITS << shift);
      addLimb(limb + 2, Math.multiplyExact(high, 1L << shift));
    }
  }

  private static int exponent(long bits) {
    return (int) (bits >>> FRACTION_BITS) & 0x7FF;
  }

  private static long significand(long bits) {
    return (bits & ((1L << FRACTION_BITS) - 1)) | (exponent(bits) == 0 ? 0 : 1L << FRACTION_BITS);
  }

  public int limbs() {
    return limbs.length;
  }

  public long limb(int limb) {
    return limbs[limb];
  }

  /** Adds one limb of another sum. */
  public void addLimb(int limb, long amount) {
    if (limb < FIRST_DIGIT || limb == limbs.length - 1) {
      limbs[limb] += amount;
    } else {
      limbs[limb] += amount & DIGIT_MASK;
      limbs[limb + 1] += amount >> DIGIT_BITS;
      if (++additions == ADDITIONS_PER_CARRY) {
        carry();
      }
    }
  }

  private void carry() {
    for (int limb = FIRST_DIGIT; limb < limbs.length - 1; limb++) {
      limbs[limb + 1] += limbs[limb] >> DIGIT_BITS;
      limbs[limb] &= DIGIT_MASK;
    }
    additions = 0;
  }

  /** The sum of the finite values: in ones, or for floats in units of 2^-1074. */
  public BigInteger integer() {
    BigInteger total = BigInteger.ZERO;
    for (int limb = FIRST_DIGIT; limb < limbs.length; limb++) {
      if (limbs[limb] != 0) {
        total =
            total.add(BigInteger.valueOf(limbs[limb]).shiftLeft((limb - FIRST_DIGIT) * DIGIT_BITS));
      }
    }
    return total;
  }

  /** The sum over the divisor, rounded once, to nearest and then to even. */
  public double dividedBy(long divisor) {
    if (limbs[POSITIVE_INFINITIES] + limbs[NEGATIVE_INFINITIES] > 0) {
      return (limbs[POSITIVE_INFINITIES] > 0 ? Double.POSITIVE_INFINITY : 0)
          + (limbs[NEGATIVE_INFINITIES] > 0 ? Double.NEGATIVE_INFINITY : 0);
    }
    double quick = dividedIn128Bits(divisor);
    if (!Double.isNaN(quick)) {
      return quick;
    }
    BigInteger total = integer();
    if (total.signum() == 0) {
      return 0;
    }
    BigInteger[] division =
        total.abs().shiftLeft(SPARE_BITS).divideAndRemainder(BigInteger.valueOf(divisor));
    return total.signum() * rounded(division[0], -SPARE_BITS, division[1].signum() != 0);
  }

  /**
   * The same without allocation, for terms of like size. It is NaN where that would not be exact.
   */
  private double dividedIn128Bits(long divisor) {
    int first = FIRST_DIGIT;
    int last = limbs.length - 1;
    while (first < last && limbs[first] == 0) {
      first++;
    }
    while (last > first && limbs[last] == 0) {
      last--;
    }
    long high = 0;
    long low = 0;
    for (int limb = last; limb >= first; limb--) {
      if (Math.abs(high) >= 1L << (DIGIT_BITS - 2)) {
        return Double.NaN;
      }
      long shifted = low << DIGIT_BITS;
      high = (high << DIGIT_BITS | low >>> DIGIT_BITS) + (limbs[limb] >> (Long.SIZE - 1));
      low = shifted + limbs[limb];
      high += Long.compareUnsigned(low, shifted) < 0 ? 1 : 0;
    }
    int exponent = (type == Type.FLOAT ? LEAST_EXPONENT : 0) + (first - FIRST_DIGIT) * DIGIT_BITS;
    // Cutting to an odd number keeps what the conversion needs to round once.
    for (; high != low >> (Long.SIZE - 1); exponent += 4) {
      low = high << (Long.SIZE - 4) | low >>> 4 | ((low & 15) == 0 ? 0 : 1);
      high >>= 4;
    }
    boolean isExact =
        Long.numberOfLeadingZeros(Math.abs(low)) + Long.numberOfTrailingZeros(low)
            >= Long.SIZE - (FRACTION_BITS + 1);
    boolean staysNormal = exponent - Long.SIZE > Double.MIN_EXPONENT;
    return staysNormal && (divisor == 1 || (isExact && divisor < 1L << FRACTION_BITS))
        ? Math.scalb((double) low / (double) divisor, exponent)
        : Double.NaN;
  }

  /** The sample's standard deviation, rounded once. */
  private double deviation() {
    if (limbs[POSITIVE_INFINITIES] + limbs[NEGATIVE_INFINITIES] > 0) {
      return Double.NaN;
    }
    int sumBits = squareDigit() * DIGIT_BITS;
    BigInteger both = integer();
    BigInteger squares = both.add(BigInteger.ONE.shiftLeft(sumBits - 1)).shiftRight(sumBits);
    BigInteger sum = both.subtract(squares.shiftLeft(sumBits));
    BigInteger rows = BigInteger.valueOf(count());
    BigInteger spread = rows.multiply(squares).subtract(sum.pow(2));
    if (spread.signum() == 0) {
      return 0;
    }
    int scale = spread.getLowestSetBit() / 2 - SPARE_BITS;
    BigInteger[] variance =
        spread
            .shiftRight(2 * scale)
            .divideAndRemainder(rows.multiply(rows.subtract(BigInteger.ONE)));
    BigInteger[] root = variance[0].sqrtAndRemainder();
    return rounded(root[0], scale, variance[1].signum() != 0 || root[1].signum() != 0);
  }

  /** The float nearest to so many times 2^scale units, or to a little more if they were cut. */
  private double rounded(BigInteger units, int scale, boolean wasCut) {
    int exponent = (type == Type.FLOAT ? LEAST_EXPONENT : 0) + scale;
    int dropped = Math.max(units.bitLength() - (FRACTION_BITS + 1), LEAST_EXPONENT - exponent);
    long significand = units.shiftRight(dropped).longValue();
    boolean pastHalf = wasCut || units.getLowestSetBit() < dropped - 1;
    if (units.testBit(dropped - 1) && (pastHalf || significand % 2 == 1)) {
      significand++;
    }
    return Math.scalb((double) significand, exponent + dropped);
  }
}
