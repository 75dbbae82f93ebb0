package org.accrete.verification.programs;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.verification.reference.Value;

/** The values of one example. There are few enough of each type for joins to find partners. */
final class ValueDomain {
  private static final List<Long> EXTREME_BITS =
      List.of(0L, -1L, 1L, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE + 1, 1L << 32, 1L << 53);
  private static final List<Double> EXTREME_FLOATS =
      List.of(
          0.0,
          -0.0,
          0.1,
          1e16,
          -1e16,
          1e300,
          -1e300,
          Double.MIN_VALUE,
          Double.MAX_VALUE,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);
  private static final List<String> ODD_SYMBOLS =
      List.of("", " ", "é", "\uFF5E", "\uD83C\uDF0C", "12", "-3", "a-symbol-longer-than-two-words");

  /** Their hashes agree in the half that is part of a symbol's id. */
  private static final List<String> TWINS = List.of("h35h0", "h373n");

  private final SeededRandom random;
  private final Dialect dialect;
  private final boolean wild;
  private final Map<Type, List<Value>> pools = new EnumMap<>(Type.class);

  ValueDomain(SeededRandom random, Dialect dialect, int size) {
    this.random = random;
    this.dialect = dialect;
    this.wild = dialect != Dialect.PORTABLE && random.chance(0.4);
    for (Type type : Type.values()) {
      pools.put(type, IntStream.range(0, size).mapToObj(index -> invent(type, index)).toList());
    }
  }

  Dialect dialect() {
    return dialect;
  }

  /** Whether there are values so large that unguarded arithmetic would nearly always fault. */
  boolean wild() {
    return wild;
  }

  List<Value> pool(Type type) {
    return Objects.requireNonNull(pools.get(type));
  }

  /** Mostly numbers, so that columns can be joined. */
  Type type() {
    if (random.chance(0.72)) {
      return Type.NUMBER;
    }
    return dialect != Dialect.PORTABLE ? random.oneOf(Type.values()) : Type.SYMBOL;
  }

  /** A value as a program would spell it. */
  String constant(Type type) {
    return switch (random.pick(pool(type))) {
      case Value.Whole(BigInteger value) -> value + (type == Type.UNSIGNED ? "u" : "");
      case Value.Real(double value) when Math.abs(value) < 1e20 && Math.abs(value) > 1e-9 ->
          BigDecimal.valueOf(value).setScale(3).toPlainString();
      case Value.Real _ -> "0.0";
      case Value.Symbol symbol -> "\"" + symbol + "\"";
    };
  }

  /** Random rows, some of them repeated, and often with one value in most of a column. */
  List<List<Value>> rows(List<Type> types, int count) {
    int hubColumn = random.chance(0.35) ? random.between(0, types.size()) : -1;
    List<List<Value>> rows = new ArrayList<>();
    while (rows.size() < count) {
      List<Value> row = new ArrayList<>();
      for (Type type : types) {
        boolean hub = row.size() == hubColumn && random.chance(0.6);
        row.add(hub ? pool(type).getFirst() : random.pick(pool(type)));
      }
      rows.add(!rows.isEmpty() && random.chance(0.08) ? random.pick(rows) : row);
    }
    return rows;
  }

  private Value invent(Type type, int index) {
    boolean extreme = wild && random.chance(0.3);
    long bits =
        extreme ? random.pick(EXTREME_BITS) : wild && random.chance(0.6) ? random.bits() : index;
    return switch (type) {
      case NUMBER -> Value.of(wild ? bits : bits - 2);
      case UNSIGNED -> new Value.Whole(new BigInteger(Long.toUnsignedString(bits)));
      case FLOAT -> new Value.Real(extreme ? random.pick(EXTREME_FLOATS) : (index - 3) / 4.0);
      case SYMBOL ->
          wild && index < TWINS.size()
              ? Value.of(TWINS.get(index))
              : Value.of(extreme ? random.pick(ODD_SYMBOLS) : Integer.toString(index + 10, 13));
    };
  }
}
