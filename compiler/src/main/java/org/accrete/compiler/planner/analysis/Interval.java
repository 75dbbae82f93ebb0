package org.accrete.compiler.planner.analysis;

import java.util.OptionalLong;
import org.accrete.core.columns.Type;

/**
 * A range that certainly holds every value of a column or a variable. Ends are rounded outwards
 * where a double cannot hold them exactly. The interval of a symbol says nothing.
 *
 * @param excludesZero zero is ruled out, though it may lie between the ends
 */
public record Interval(double low, double high, boolean excludesZero) {
  public static final Interval EMPTY =
      new Interval(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, false);

  /** Whole numbers below this size are exact in a double. */
  private static final double EXACT = 0x1p53;

  public static Interval between(double low, double high) {
    return low <= high ? new Interval(outwards(low, -1), outwards(high, 1), false) : EMPTY;
  }

  /** Every value of the type. */
  public static Interval of(Type type) {
    return switch (type) {
      case NUMBER -> new Interval(-0x1p63, 0x1p63, false);
      case UNSIGNED -> new Interval(0, 0x1p64, false);
      case FLOAT, SYMBOL -> new Interval(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, false);
    };
  }

  /** From one value to another, both given as a column holds them. */
  public static Interval of(Type type, long least, long greatest) {
    if (type == Type.SYMBOL) {
      return of(type);
    }
    double from = value(type, least);
    double to = value(type, greatest);
    // The bounds of a column that admit every value are no floats.
    return Double.isNaN(from) || Double.isNaN(to) ? of(type) : between(from, to);
  }

  static double value(Type type, long bits) {
    if (type == Type.FLOAT) {
      return Double.longBitsToDouble(bits);
    }
    return type == Type.UNSIGNED && bits < 0 ? (double) bits + 0x1p64 : (double) bits;
  }

  private static double outwards(double end, int direction) {
    return Math.abs(end) < EXACT || Double.isInfinite(end)
        ? end
        : end + 2 * direction * Math.ulp(end);
  }

  public boolean isEmpty() {
    return low > high;
  }

  /** The one whole number that it holds, if there is only one. */
  public OptionalLong onlyValue() {
    return low == high && Math.abs(low) < EXACT
        ? OptionalLong.of((long) low)
        : OptionalLong.empty();
  }

  boolean mayBeZero() {
    return low <= 0 && high >= 0 && !excludesZero;
  }

  boolean isFinite() {
    return Double.isFinite(low) && Double.isFinite(high);
  }

  Interval absolute() {
    return between(Math.max(0, Math.max(low, -high)), magnitude());
  }

  public double magnitude() {
    return Math.max(Math.abs(low), Math.abs(high));
  }

  /** Whether an integer type certainly holds all of it. */
  boolean fits(Type type) {
    return (type == Type.UNSIGNED ? low >= 0 : low > of(type).low) && high < of(type).high;
  }

  /** Both must be finite, or empty. */
  Interval plus(Interval other) {
    return isEmpty() || other.isEmpty() ? EMPTY : between(low + other.low, high + other.high);
  }

  /** It must be finite, or empty. */
  Interval times(long factor) {
    double from = low * (double) factor;
    double to = high * (double) factor;
    return isEmpty() ? EMPTY : between(Math.min(from, to), Math.max(from, to));
  }

  Interval union(Interval other) {
    return new Interval(Math.min(low, other.low), Math.max(high, other.high), false);
  }

  Interval intersection(Interval other) {
    double from = Math.max(low, other.low);
    double to = Math.min(high, other.high);
    return from > to ? EMPTY : new Interval(from, to, excludesZero || other.excludesZero);
  }

  Interval withoutZero() {
    return new Interval(low, high, true);
  }
}
