package org.accrete.verification.reference;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.program.Literal.Aggregate.Function;
import org.accrete.core.columns.Type;

/** Aggregates over a body, computed exactly and rounded once. */
final class Aggregates {
  /** More digits than any tie between two doubles has, so rounding twice does no harm. */
  private static final MathContext QUOTIENT = new MathContext(1200);

  private Aggregates() {}

  static Optional<Value> of(Function function, double fraction, Type type, List<Value> values) {
    return switch (function) {
      case COUNT -> Optional.of(Value.of(values.size()));
      case MIN -> values.stream().min(Comparator.naturalOrder());
      case MAX -> values.stream().max(Comparator.naturalOrder());
      case SUM ->
          Optional.of(
              type == Type.FLOAT
                  ? rounded(values, 1)
                  : Arithmetic.whole(type, exactSum(values).toBigIntegerExact()));
      case MEAN ->
          values.isEmpty() ? Optional.empty() : Optional.of(rounded(values, values.size()));
      case STDDEV -> values.size() < 2 ? Optional.empty() : Optional.of(deviation(values));
      case QUANTILE ->
          values.isEmpty() ? Optional.empty() : Optional.of(quantile(values, fraction));
    };
  }

  private static Value deviation(List<Value> values) {
    if (values.stream().anyMatch(value -> Double.isInfinite(asDouble(value)))) {
      throw new UndefinedValue();
    }
    BigDecimal count = BigDecimal.valueOf(values.size());
    BigDecimal sum = exactSum(values);
    BigDecimal squares =
        values.stream()
            .map(value -> exactSum(List.of(value)).multiply(count).subtract(sum).pow(2))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    BigDecimal divisor = count.pow(2).multiply(count.subtract(BigDecimal.ONE));
    return Arithmetic.real(
        squares
            .divide(divisor, new MathContext(2 * QUOTIENT.getPrecision()))
            .sqrt(QUOTIENT)
            .doubleValue());
  }

  private static Value quantile(List<Value> values, double fraction) {
    double[] sorted = values.stream().mapToDouble(Aggregates::asDouble).sorted().toArray();
    double place = (sorted.length - 1) * fraction;
    double low = sorted[(int) Math.floor(place)];
    double high = sorted[(int) Math.ceil(place)];
    double share = place % 1;
    if (low == high) {
      return Arithmetic.real(low);
    } else if (Double.isInfinite(high - low)) {
      return Arithmetic.real(low * (1 - share) + high * share);
    }
    return Arithmetic.real(
        share < 0.5 ? low + (high - low) * share : high - (high - low) * (1 - share));
  }

  private static double asDouble(Value value) {
    return ((Value.Real) Conversions.convert(value, Type.FLOAT)).value();
  }

  private static Value rounded(List<Value> values, int divisor) {
    double infinities = 0;
    for (Value value : values) {
      infinities += value instanceof Value.Real(double real) && Double.isInfinite(real) ? real : 0;
    }
    return Arithmetic.real(
        infinities != 0
            ? infinities
            : exactSum(values).divide(BigDecimal.valueOf(divisor), QUOTIENT).doubleValue());
  }

  private static BigDecimal exactSum(List<Value> values) {
    return values.stream()
        .map(value ->
            value instanceof Value.Whole(BigInteger whole)
                ? new BigDecimal(whole)
                : new BigDecimal(((Value.Real) value).value()))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
