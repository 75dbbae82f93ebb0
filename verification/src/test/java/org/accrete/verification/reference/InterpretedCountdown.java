package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Store;

/**
 * What a {@link Countdown} means in one partition. It also checks that no group gets a row too
 * many.
 */
final class InterpretedCountdown {
  private final Countdown countdown;
  private final List<Type> types;
  private final Type resultType;
  private final Map<List<Value>, Set<List<Value>>> groups = new HashMap<>();
  private final Set<List<Value>> finished = new HashSet<>();

  InterpretedCountdown(Store store) {
    countdown = store.countdown().orElseThrow();
    types = store.types();
    resultType = store.readTypes().get(countdown.groupColumns());
  }

  /** The result of the row's group, if this was its last row. */
  Optional<List<Value>> add(List<Value> row) {
    List<Value> group = row.subList(0, countdown.groupColumns());
    Set<List<Value>> rows = groups.computeIfAbsent(group, _ -> new HashSet<>());
    if (!rows.add(row)) {
      return Optional.empty();
    }
    assertFalse(finished.contains(group), () -> row + " came after its group had finished");
    List<Long> announced =
        rows.stream().map(InterpretedCountdown::kindOf).filter(kind -> kind >= 0).toList();
    if (announced.size() < countdown.announcements()
        || announced.stream().mapToLong(each -> each + 1).sum() != rows.size()) {
      return Optional.empty();
    }
    finished.add(group);
    return Optional.of(Stream.concat(group.stream(), resultOf(rows).stream()).toList());
  }

  private List<Value> resultOf(Set<List<Value>> rows) {
    int kind = types.size() - 1;
    List<Value> values =
        rows.stream()
            .filter(row -> kindOf(row) == Countdown.MATCH)
            .map(row ->
                row.subList(countdown.distinct() ? kind - countdown.valueColumns() : 0, kind))
            .distinct()
            .map(List::getLast)
            .toList();
    Value zero =
        resultType == Type.SYMBOL ? Value.of("") : Conversions.convert(Value.of(0), resultType);
    try {
      return Aggregates.of(
              Literal.Aggregate.Function.valueOf(countdown.function().name()),
              countdown.fraction(),
              types.get(kind - 1),
              values)
          .map(value -> List.of(value, Value.of(0)))
          .orElse(List.of(zero, Value.of(Countdown.NO_RESULT)));
    } catch (UndefinedValue _) {
      return List.of(zero, Value.of(EvaluationError.Kind.OVERFLOW.code()));
    }
  }

  Optional<EvaluationError> unfinished() {
    return groups.entrySet().stream()
        .filter(group -> countdown.rule() >= 0 && !finished.contains(group.getKey()))
        .filter(group -> group.getValue().stream().anyMatch(row -> kindOf(row) >= 0))
        .findAny()
        .map(_ -> new EvaluationError(countdown.rule(), EvaluationError.Kind.CYCLE));
  }

  private static long kindOf(List<Value> row) {
    return ((Value.Whole) row.getLast()).value().longValueExact();
  }
}
