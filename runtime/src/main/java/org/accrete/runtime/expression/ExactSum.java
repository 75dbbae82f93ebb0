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
 */
public final class ExactSum {
  /** The limb that counts rows. */
  public static final int COUNT = 0;

  private static final int POSITIVE_INFINITIES = 1;
  private static final int NEGATIVE_INFINITIES = 2;
  private static final int FIRST_DIGIT = 3;
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT_MASK = 0xFFFFFFFFL;
  private static final int FRACTION_BITS = 52;
  private static final int LEAST_EXPONENT = -1074;

  private static final int ADDITIONS_PER_CARRY = 1 << 29;

  private final Type type;
  private final long[] limbs;
  private final LimbSink ownLimbs = this::addLimb;
  private int additions;

  public ExactSum(Type type) {
    this.type = type;
    limbs = new long[FIRST_DIGIT + (type == Type.FLOAT ? 68 : 3)];
  }

  /** A value, or if {@code errorCode} is not 0, the reason why there is none. */
  public record Result(long value, int errorCode) {}

  /** A mean needs at least one row. */
  public Result result(Reduction.Function function) {
    if (function == Reduction.Function.COUNT) {
      return new Result(count(), 0);
    } else if (function == Reduction.Function.MEAN || type == Type.FLOAT) {
      double value = dividedBy(function == Reduction.Function.MEAN ? count() : 1);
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
    split(type, value, ownLimbs);
  }

  /** Takes what is to be added to a limb. */
  public interface LimbSink {
    void add(int limb, long amount);
  }

  /**
   * Gives what a value adds to a sum: at most three amounts, each of at most 33 bits and a sign.
   */
  public static void split(Type type, long value, LimbSink sink) {
    if (type == Type.FLOAT) {
      splitFloat(value, sink);
    } else {
      splitLimb(FIRST_DIGIT, value & DIGIT_MASK, sink);
      splitLimb(
          FIRST_DIGIT + 1,
          type == Type.UNSIGNED ? value >>> DIGIT_BITS : value >> DIGIT_BITS,
          sink);
    }
  }

  private static void splitLimb(int limb, long amount, LimbSink sink) {
    if (amount != 0) {
      sink.add(limb, amount);
    }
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

  private static void splitFloat(long bits, LimbSink sink) {
    int exponent = (int) (bits >>> FRACTION_BITS) & 0x7FF;
    if (exponent == 0x7FF) {
      sink.add(bits < 0 ? NEGATIVE_INFINITIES : POSITIVE_INFINITIES, 1);
      return;
    }
    long significand =
        (bits & ((1L << FRACTION_BITS) - 1)) | (exponent == 0 ? 0 : 1L << FRACTION_BITS);
    int shift = Math.max(0, exponent - 1);
    int limb = FIRST_DIGIT + shift / DIGIT_BITS;
    long sign = bits < 0 ? -1 : 1;
    long low = (significand & DIGIT_MASK) << (shift % DIGIT_BITS);
    long high = (significand >>> DIGIT_BITS) << (shift % DIGIT_BITS);
    splitLimb(limb, sign * (low & DIGIT_MASK), sink);
    splitLimb(limb + 1, sign * ((low >>> DIGIT_BITS) + (high & DIGIT_MASK)), sink);
    splitLimb(limb + 2, sign * (high >>> DIGIT_BITS), sink);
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
    BigInteger total = integer();
    if (total.signum() == 0) {
      return 0;
    }
    int spareBits = 2 * Long.SIZE;
    BigInteger[] division =
        total.abs().shiftLeft(spareBits).divideAndRemainder(BigInteger.valueOf(divisor));
    BigInteger quotient = division[0];
    int exponent = (type == Type.FLOAT ? LEAST_EXPONENT : 0) - spareBits;
    int dropped = Math.max(quotient.bitLength() - (FRACTION_BITS + 1), LEAST_EXPONENT - exponent);
    long significand = quotient.shiftRight(dropped).longValue();
    boolean pastHalf = division[1].signum() != 0 || quotient.getLowestSetBit() < dropped - 1;
    if (quotient.testBit(dropped - 1) && (pastHalf || significand % 2 == 1)) {
      significand++;
    }
    return total.signum() * Math.scalb((double) significand, exponent + dropped);
  }
}
