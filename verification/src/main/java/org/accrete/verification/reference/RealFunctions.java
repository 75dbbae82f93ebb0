package org.accrete.verification.reference;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.accrete.core.plan.ScalarOperator;

/** The mathematical functions, which the language defines to be fdlibm's. */
final class RealFunctions {
  private RealFunctions() {}

  static double apply(ScalarOperator function, double x, double y) {
    return switch (function) {
      case ABS -> StrictMath.abs(x);
      case SQRT -> StrictMath.sqrt(x);
      case CBRT -> StrictMath.cbrt(x);
      case EXP -> StrictMath.exp(x);
      case LOG -> StrictMath.log(x);
      case LOG10 -> StrictMath.log10(x);
      case SIN -> StrictMath.sin(x);
      case COS -> StrictMath.cos(x);
      case TAN -> StrictMath.tan(x);
      case ASIN -> StrictMath.asin(x);
      case ACOS -> StrictMath.acos(x);
      case ATAN -> StrictMath.atan(x);
      case SINH -> StrictMath.sinh(x);
      case COSH -> StrictMath.cosh(x);
      case TANH -> StrictMath.tanh(x);
      case ASINH ->
          x < 0
              ? -apply(function, -x, y)
              : x > 0x1p28
                  ? logOfTwice(x)
                  : StrictMath.log1p(x + x * x / (1 + StrictMath.sqrt(1 + x * x)));
      case ACOSH ->
          x < 1
              ? Double.NaN
              : x > 0x1p28
                  ? logOfTwice(x)
                  : StrictMath.log1p(x - 1 + StrictMath.sqrt((x - 1) * (x - 1 + 2)));
      case ATANH -> (StrictMath.log1p(x) - StrictMath.log1p(-x)) / 2;
      case FLOOR -> StrictMath.floor(x);
      case CEIL -> StrictMath.ceil(x);
      case ATAN2 -> StrictMath.atan2(x, y);
      case HYPOT -> StrictMath.hypot(x, y);
      case LOG2 -> log2(x);
      case ROUND ->
          Double.isInfinite(x)
              ? x
              : StrictMath.copySign(
                  new BigDecimal(x).setScale(0, RoundingMode.HALF_UP).doubleValue(), x);
      default -> throw new IllegalArgumentException(function + " of floats");
    };
  }

  private static double logOfTwice(double x) {
    return StrictMath.log(x) + StrictMath.log(2);
  }

  /** Halves or doubles, which is exact, until the logarithm of what is left is within 1/2 of 0. */
  private static double log2(double x) {
    if (x <= 0 || Double.isInfinite(x)) {
      return StrictMath.log(x);
    }
    int halvings = 0;
    double rest = x;
    for (; rest < 1; halvings--) {
      rest *= 2;
    }
    for (; rest > StrictMath.sqrt(2); halvings++) {
      rest /= 2;
    }
    return halvings + StrictMath.log(rest) / StrictMath.log(2);
  }
}
