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

  static Optional<Value> of(Function function, Type type, List<Value> values) {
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
    };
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
