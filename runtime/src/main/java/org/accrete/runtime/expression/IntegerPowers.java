package org.accrete.runtime.expression;

/** Exact powers of integers. */
final class IntegerPowers {
  private IntegerPowers() {}

  /**
   * Takes the exponent's bits from the top, so that no step is larger than the result.
   *
   * @param exponent read as unsigned
   * @param product multiplies, and raises any overflow
   */
  static long bySquaring(
      long base, long exponent, ExpressionKernel.Scalar product, int row, RowErrors errors) {
    long result = 1;
    for (long bit = Long.highestOneBit(exponent); bit != 0; bit >>>= 1) {
      result = product.apply(result, result, row, errors);
      if ((exponent & bit) != 0) {
        result = product.apply(result, base, row, errors);
      }
    }
    return result;
  }
}
