package org.accrete.compiler.check;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.core.columns.Type;

/**
 * Looks for the counters of a recursion. It starts from a column that some rule moves by a
 * constant, and follows the rules from each head to what it reads.
 */
final class CounterSearch {
  /** So many earlier steps may be held at once. */
  private static final int MOST_LAG = 100;

  private static final int MOST_GUESSES = 16;

  /** What a guess at the counter leads to. */
  sealed interface Result {}

  record Found(StepOrder order) implements Result {}

  /** The condition that failed, at this literal of a rule. */
  record Obstacle(Literal place, String reason, String remedy) implements Result {}

  private record Column(String relation, int position) {}

  private final Stratum stratum;
  private final Function<String, Relation> declared;
  private final Map<String, List<Rule>> rules;

  private CounterSearch(Stratum stratum, Function<String, Relation> declared) {
    this.stratum = stratum;
    this.declared = declared;
    rules = stratum.rules().stream().collect(Collectors.groupingBy(rule -> rule.head().relation()));
  }

  /** The first guess that works, or else the first guess. Empty if no column looks like one. */
  static Optional<Result> in(Stratum stratum, Function<String, Relation> declared) {
    CounterSearch search = new CounterSearch(stratum, declared);
    List<Result> results = search.guesses().stream().map(search::follow).toList();
    return results.stream()
        .filter(Found.class::isInstance)
        .findFirst()
        .or(() -> results.stream().findFirst());
  }

  private Set<Column> guesses() {
    Set<Column> guesses = new LinkedHashSet<>();
    for (Rule rule : stratum.rules()) {
      for (int column : candidates(rule.head().relation())) {
        if (guesses.size() < MOST_GUESSES
            && reads(rule, column).stream()
                .anyMatch(read ->
                    candidates(read.relation()).stream()
                        .anyMatch(at -> read.leastLag(at).filter(lag -> lag != 0).isPresent()))) {
          guesses.add(new Column(rule.head().relation(), column));
        }
      }
    }
    return guesses;
  }

  private Result follow(Column guess) {
    Map<String, Integer> counters = new HashMap<>(Map.of(guess.relation, guess.position));
    Deque<String> heads = new ArrayDeque<>(List.of(guess.relation));
    while (!heads.isEmpty()) {
      String head = heads.remove();
      for (Rule rule : rules.getOrDefault(head, List.of())) {
        for (StepRead read : reads(rule, counters.getOrDefault(head, 0))) {
          if (!counters.containsKey(read.relation())) {
            Optional<Integer> column = counterOf(read);
            if (column.isEmpty()) {
              return unplaced(read);
            }
            counters.put(read.relation(), column.get());
            heads.add(read.relation());
          }
          Optional<Obstacle> obstacle = obstacleTo(read, counters.getOrDefault(read.relation(), 0));
          if (obstacle.isPresent()) {
            return obstacle.get();
          }
        }
      }
    }
    StepOrder order = new StepOrder(stratum, declared, counters);
    return order.obstacle().<Result>map(each -> each).orElse(new Found(order));
  }

  private Optional<Integer> counterOf(StepRead read) {
    List<Integer> columns = candidates(read.relation());
    return columns.stream()
        .filter(at -> read.lag(at).isPresent())
        .findFirst()
        .or(() -> columns.stream().filter(at -> read.leastLag(at).isPresent()).findFirst());
  }

  private static Optional<Obstacle> obstacleTo(StepRead read, int column) {
    Long lag = read.leastLag(column).orElse(null);
    if (lag == null) {
      return Optional.of(unplaced(read));
    } else if (lag < 0) {
      return Optional.of(
          new Obstacle(
              read.literal(),
              "`%s` is read at a later step than the head's".formatted(read.relation()),
              "let the counter rise, as in `r(i + 1, ...) :- r(i, ...)`"));
    } else if (lag > MOST_LAG && read.lag(column).isPresent()) {
      return Optional.of(
          new Obstacle(
              read.literal(),
              "`%s` is read more than %d steps back".formatted(read.relation(), MOST_LAG),
              "count the steps one by one, and multiply the counter where it is used"));
    }
    return Optional.empty();
  }

  private static Obstacle unplaced(StepRead read) {
    return new Obstacle(
        read.literal(),
        "nothing shows that `%s` is read at the head's step or an earlier one"
            .formatted(read.relation()),
        "give `%s` a counter of type `number`, and read it at the head's counter less a constant."
                .formatted(read.relation())
            + " To read all earlier steps, compare its counter with the head's, as in `count : {"
            + " r(j, x), j <= i }`");
  }

  private List<StepRead> reads(Rule rule, int column) {
    return StepRead.in(
        rule.body(),
        StepOffsets.from(rule.head().arguments().get(column), rule.body()),
        rules::containsKey);
  }

  private List<Integer> candidates(String name) {
    Relation relation = declared.apply(name);
    return IntStream.range(0, relation.arity() - (relation.mark().improves() ? 1 : 0))
        .filter(column -> relation.columns().get(column).type() == Type.NUMBER)
        .boxed()
        .toList();
  }
}
