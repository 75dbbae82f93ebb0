package org.accrete.compiler.planner.analysis;

import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import org.accrete.core.plan.ScalarOperator;

/** Bounds on the mathematical functions of floats. */
final class FunctionBounds {
  /** Far more than any of the functions is off by. */
  private static final double RELATIVE_ERROR = 0x1p-40;

  private FunctionBounds() {}

  /** Empty unless the function is known to have a result for all of these operands. */
  static Optional<Interval> of(ScalarOperator function, Interval first, Interval last) {
    Optional<Interval> any = Optional.of(first);
    Optional<Interval> notNegative = any.filter(_ -> first.low() >= 0);
    return switch (function) {
      case FLOOR, CEIL, ROUND ->
          Optional.of(Interval.between(Math.floor(first.low()), Math.ceil(first.high())));
      case SQRT -> notNegative.map(each -> rising(each, StrictMath::sqrt));
      case LOG -> notNegative.map(each -> rising(each, StrictMath::log));
      case LOG10 -> notNegative.map(each -> rising(each, StrictMath::log10));
      case LOG2 ->
          notNegative.map(each -> rising(each, x -> StrictMath.log(x) / StrictMath.log(2)));
      case EXP -> Optional.of(rising(first, StrictMath::exp));
      case CBRT -> Optional.of(rising(first, StrictMath::cbrt));
      case SIN, COS -> any.filter(Interval::isFinite).map(_ -> Interval.between(-1, 1));
      case TANH -> Optional.of(Interval.between(-1, 1));
      case ATAN, ATAN2 -> Optional.of(padded(-Math.PI, Math.PI));
      case HYPOT -> Optional.of(padded(0, first.magnitude() + last.magnitude()));
      case POWER -> power(first, last);
      default -> Optional.empty();
    };
  }

  private static Optional<Interval> power(Interval base, Interval exponent) {
    boolean isWhole = exponent.low() == exponent.high() && exponent.low() % 1 == 0;
    if (base.low() > 0 && base.isFinite() && exponent.isFinite()) {
      double[] corners =
          DoubleStream.of(base.low(), base.high())
              .flatMap(x ->
                  DoubleStream.of(exponent.low(), exponent.high()).map(y -> StrictMath.pow(x, y)))
              .sorted()
              .toArray();
      return Optional.of(padded(corners[0], corners[corners.length - 1]));
    } else if (isWhole && exponent.low() > 0) {
      double size = StrictMath.pow(base.magnitude(), exponent.low());
      return Optional.of(padded(base.low() >= 0 || exponent.low() % 2 == 0 ? 0 : -size, size));
    }
    return Optional.empty();
  }

  private static Interval rising(Interval operand, DoubleUnaryOperator function) {
    double low = operand.low() == 0 && operand.excludesZero() ? Double.MIN_VALUE : operand.low();
    return padded(function.applyAsDouble(low), function.applyAsDouble(operand.high()));
  }

  /** The lower end keeps its sign, so a result that cannot be negative does not seem to be. */
  private static Interval padded(double low, double high) {
    double below = low * (1 - Math.signum(low) * RELATIVE_ERROR) - Double.MIN_NORMAL;
    return Interval.between(
        low >= 0 ? Math.max(0, below) : below,
        high * (1 + Math.signum(high) * RELATIVE_ERROR) + Double.MIN_NORMAL);
  }
}
