package org.accrete.formats.text;

import java.math.BigDecimal;

/**
 * Rounds a decimal to a float, in double-double arithmetic. journal/decisions/ordinary-files.md
 * says why no library does it.
 */
final class NearestFloat {
  /** Within this, no product overflows and no correction underflows. */
  private static final int LARGEST_POWER = 60;

  /** Each power of ten is the sum of its entries in the two tables, to 106 bits. */
  private static final double[] POWERS = new double[2 * LARGEST_POWER + 1];

  private static final double[] CORRECTIONS = new double[POWERS.length];

  /** Well above the relative error of the sum, which is about 2^-94. */
  private static final double TOLERANCE = 0x1p-88;

  static {
    for (int at = 0; at < POWERS.length; at++) {
      BigDecimal exact = BigDecimal.ONE.scaleByPowerOfTen(at - LARGEST_POWER);
      POWERS[at] = exact.doubleValue();
      CORRECTIONS[at] = exact.subtract(new BigDecimal(POWERS[at])).doubleValue();
    }
  }

  private NearestFloat() {}

  /**
   * The unsigned digits times ten to the power. NaN if that is extreme, or too near a tie to tell.
   */
  static double of(long digits, int power) {
    if (Math.abs(power) > LARGEST_POWER) {
      return Double.NaN;
    }
    int spare = digits >>> Double.PRECISION == 0 ? 0 : Long.SIZE - Double.PRECISION;
    double high = (double) (digits >>> spare) * (1 << spare);
    double low = (double) (digits & ((1 << spare) - 1));
    double scale = POWERS[power + LARGEST_POWER];
    double product = high * scale;
    double rest =
        Math.fma(high, scale, -product) + high * CORRECTIONS[power + LARGEST_POWER] + low * scale;
    double above = product + (rest + product * TOLERANCE);
    return above == product + (rest - product * TOLERANCE) ? above : Double.NaN;
  }
}
