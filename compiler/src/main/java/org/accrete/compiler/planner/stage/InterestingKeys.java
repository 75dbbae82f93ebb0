package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Expression.Register;

/**
 * The columns by which later clauses will join or group each relation. A relation that is sealed by
 * such a key needs no index afterwards, and its rows need not move again.
 */
public final class InterestingKeys {
  /** Bounds the time that a relation with very many readers takes to plan. */
  private static final int MOST_USES = 16;

  private final Map<String, List<Use>> uses = new HashMap<>();
  private final Predicate<String> isSmall;
  private final Function<String, Optional<List<Integer>>> storedKeys;

  private record Use(Clause clause, Goal goal, List<Register> group) {}

  /**
   * What one goal needs of its relation.
   *
   * @param keys any one of these serves it
   * @param exact if not, a part of a key serves too
   * @param probes if not, the relation is only scanned, and its key saves no more than an exchange
   */
  record Need(List<List<Integer>> keys, boolean exact, boolean probes) {}

  /** A join with a relation that is small takes place wherever the rows of the other lie. */
  public InterestingKeys(
      Predicate<String> isSmall, Function<String, Optional<List<Integer>>> storedKeys) {
    this.storedKeys = storedKeys;
    this.isSmall = isSmall;
  }

  public void addReader(Definition reader) {
    for (Clause clause : reader.clauses()) {
      boolean groups = reader.groupColumns().size() < reader.types().size();
      List<Register> group = groups ? clause.head().at(reader.groupColumns()) : List.of();
      for (Goal goal : clause.body()) {
        goal.relation()
            .ifPresent(name ->
                uses.computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(new Use(clause, goal, group)));
      }
    }
  }

  List<Need> of(String relation) {
    return uses.getOrDefault(relation, List.of()).stream()
        .limit(MOST_USES)
        .flatMap(use -> Stream.of(needOf(use), nearness(use)))
        .filter(need -> !need.keys().isEmpty())
        .distinct()
        .toList();
  }

  /** Rows that lie by the key of a large relation that is finished need not be sent to it. */
  private Need nearness(Use use) {
    Atom atom = use.goal().tableAtom().orElseThrow();
    List<List<Integer>> keys = new ArrayList<>();
    for (Goal.Match partner :
        Lists.ofKind(Goal.Match.class, Lists.minus(use.clause().body(), use.goal()))) {
      Atom other = partner.atom();
      storedKeys
          .apply(other.relation())
          .filter(key -> !isSmall.test(other.relation()) && other.columns().containsAll(key))
          .map(other::at)
          .filter(atom.variables()::containsAll)
          .ifPresent(variables -> keys.add(atom.columnsOf(variables)));
    }
    return new Need(keys.stream().distinct().toList(), false, false);
  }

  private Need needOf(Use use) {
    Atom atom = use.goal().tableAtom().orElseThrow();
    if (use.goal() instanceof Goal.Absent) {
      return new Need(List.of(atom.columns()), true, true);
    }
    List<Goal> others = Lists.minus(use.clause().body(), use.goal());
    List<Goal> partners =
        others.stream()
            .filter(goal -> goal.relation().filter(isSmall.negate()).isPresent())
            .toList();
    List<Register> ranged =
        Goal.boundBy(others.stream().filter(Goal.Range.class::isInstance).toList());
    Stream<List<Register>> shared =
        partners.isEmpty()
            ? Stream.of(ranged, use.group())
            : partners.stream().map(partner -> Lists.concat(partner.variables(), ranged));
    return new Need(
        shared
            .map(variables -> atom.only(variables::contains).columns())
            .filter(key -> !key.isEmpty())
            .distinct()
            .toList(),
        false,
        !ranged.isEmpty() || partners.stream().anyMatch(Goal::multiplies));
  }
}
