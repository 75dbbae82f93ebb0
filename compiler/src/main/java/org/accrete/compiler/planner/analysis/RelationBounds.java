package org.accrete.compiler.planner.analysis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Store.Merge;

/**
 * Bounds on every column of every relation, from the inputs' exact least and greatest values. They
 * hold for each row that is ever derived, including those that a better one later replaces.
 */
final class RelationBounds {
  /** No table holds this many rows, so no count is larger. */
  static final Interval COUNTS = Interval.between(0, 0x1p52);

  private final Map<String, RelationStats> inputs;
  private final Map<String, List<Interval>> derived = new HashMap<>();

  RelationBounds(Map<String, RelationStats> inputs) {
    this.inputs = inputs;
  }

  ClauseBounds of(List<Goal> body) {
    return new ClauseBounds(body, this::of);
  }

  Interval of(String relation, int column) {
    RelationStats input = inputs.get(relation);
    if (input == null) {
      return Objects.requireNonNull(derived.get(relation), relation).get(column);
    }
    Type type = input.types().get(column);
    return input.rows() == 0
        ? Interval.EMPTY
        : input
            .bounds(column)
            .map(each ->
                Interval.of(type, type.sortable(each.least()), type.sortable(each.greatest())))
            .orElse(Interval.of(type));
  }

  /**
   * Iterates to a fixpoint. An end that still moves once every relation has had its turn is widened
   * to the limit of its type.
   */
  void add(List<Definition> stratum) {
    for (Definition definition : stratum) {
      int columns = definition.sealedTypes().size();
      derived.put(definition.name(), Collections.nCopies(columns, Interval.EMPTY));
    }
    boolean changed = true;
    for (int round = 0; changed; round++) {
      changed = false;
      for (Definition definition : stratum) {
        List<Interval> before = Objects.requireNonNull(derived.get(definition.name()));
        List<Interval> after = step(definition);
        for (int column = 0; column < after.size(); column++) {
          Interval old = before.get(column);
          Interval grown = old.union(after.get(column));
          boolean widens = round > Math.min(stratum.size(), 8) + 1 && !old.isEmpty();
          after.set(
              column, widens ? widened(old, grown, definition.sealedTypes().get(column)) : grown);
        }
        changed |= !after.equals(before);
        derived.put(definition.name(), after);
      }
    }
  }

  private static Interval widened(Interval old, Interval grown, Type type) {
    Interval all = Interval.of(type);
    return new Interval(
        grown.low() < old.low() ? Math.min(all.low(), grown.low()) : old.low(),
        grown.high() > old.high() ? Math.max(all.high(), grown.high()) : old.high(),
        false);
  }

  private List<Interval> step(Definition definition) {
    List<Interval> columns =
        new ArrayList<>(Collections.nCopies(definition.types().size(), Interval.EMPTY));
    for (Clause clause : definition.clauses()) {
      ClauseBounds bounds = of(clause.body());
      for (int column = 0; column < columns.size(); column++) {
        columns.set(column, columns.get(column).union(bounds.of(clause.head().at(column))));
      }
    }
    if (definition.method() instanceof Definition.GroupBy(int groups, var function, _)) {
      boolean counts = function == Reduction.Function.COUNT;
      columns.subList(groups, columns.size()).clear();
      columns.add(counts ? COUNTS : Interval.of(definition.sealedTypes().get(groups)));
      columns.add(counts ? Interval.between(0, 0) : COUNTS);
    } else if (definition.merge() == Merge.COUNT) {
      columns.set(columns.size() - 1, COUNTS);
    }
    return columns;
  }
}
