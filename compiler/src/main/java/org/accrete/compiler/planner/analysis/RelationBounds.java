package org.accrete.compiler.planner.analysis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LinearForm;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Store.Merge;

/**
 * Bounds on every column of every relation, from the inputs' exact least and greatest values. They
 * hold for final rows, which are all that an evaluation error can count on.
 */
final class RelationBounds {
  /** No table holds this many rows, so no count is larger. */
  static final Interval COUNTS = Interval.between(0, 0x1p48);

  private final Map<String, RelationStats> inputs;
  private final Map<String, List<Interval>> derived = new HashMap<>();

  RelationBounds(Map<String, RelationStats> inputs) {
    this.inputs = inputs;
  }

  /** What is known so far, with other objects for the same inputs. */
  RelationBounds copyFor(Map<String, RelationStats> sameInputs) {
    RelationBounds copy = new RelationBounds(sameInputs);
    derived.forEach((name, columns) -> copy.derived.put(name, new ArrayList<>(columns)));
    return copy;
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
    if (stratum.size() == 1 && stratum.getFirst().merge() == Merge.MIN) {
      narrowPathLengths(stratum.getFirst());
    } else if (stratum.stream().allMatch(each -> each.merge() == Merge.SET)) {
      narrowCounters(new LogicalProgram.Stratum(stratum));
    }
  }

  private void narrowCounters(LogicalProgram.Stratum stratum) {
    if (!stratum.isPlain() || !stratum.isRecursive()) {
      return;
    }
    for (Definition relation : stratum.definitions()) {
      List<Interval> columns = Objects.requireNonNull(derived.get(relation.name()));
      for (int column : relation.keyColumns()) {
        if (CounterBounds.seemsUnbounded(columns.get(column), relation.types().get(column))) {
          columns.set(
              column,
              columns
                  .get(column)
                  .intersection(CounterBounds.of(relation.name(), column, stratum, this)));
        }
      }
    }
  }

  /**
   * A {@code min} that grows by non-negative steps is a shortest path. That visits no key twice, so
   * it is at most its start plus the longest step for each key. Doubling that covers rounding.
   */
  private void narrowPathLengths(Definition relation) {
    int value = relation.types().size() - 1;
    double start = 0;
    double longest = 0;
    for (Clause clause : relation.clauses()) {
      List<Goal.Match> recursive = clause.matches(List.of(relation.name()));
      Register result = clause.head().at(value);
      if (recursive.isEmpty()) {
        start = Math.max(start, of(clause.body()).of(result).high());
        continue;
      }
      Optional<Interval> step =
          recursive.size() == 1
              ? stepOf(clause, recursive.getFirst().atom(), value)
              : Optional.empty();
      if (step.isEmpty() || step.get().low() < 0) {
        return;
      }
      longest += Math.max(0, step.get().high()) * mostSteps(clause, relation);
    }
    List<Interval> columns = Objects.requireNonNull(derived.get(relation.name()));
    columns.set(
        value,
        columns
            .get(value)
            .intersection(Interval.between(Double.NEGATIVE_INFINITY, 2 * (start + longest))));
  }

  /** What the head's value adds to the atom's, if that does not depend on the atom's. */
  private Optional<Interval> stepOf(Clause clause, Atom previous, int value) {
    if (!previous.columns().contains(value)) {
      return Optional.empty();
    }
    Register old = previous.at(value);
    List<Goal> using =
        withoutTests(clause).stream().filter(goal -> goal.reads().contains(old)).toList();
    return using.size() == 1
            && using.getFirst() instanceof Goal.Define(Register sum, Expression expression)
            && clause.head().has(value, sum)
        ? LinearForm.of(expression)
            .filter(form -> form.coefficient(old) == 1)
            .map(form -> sumOfOthers(form, old, of(withoutTests(clause))))
        : Optional.empty();
  }

  /**
   * In exact arithmetic: these terms need not fit the type by themselves, as in {@code d - 1 + w}.
   */
  static Interval sumOfOthers(LinearForm form, Register left, ClauseBounds bounds) {
    Interval sum = Interval.between((double) form.constant(), (double) form.constant());
    for (Register variable : Lists.minus(form.variables(), left)) {
      sum = sum.plus(bounds.of(variable).times(form.coefficient(variable)));
    }
    return sum;
  }

  private static List<Goal> withoutTests(Clause clause) {
    return clause.body().stream().filter(goal -> !(goal instanceof Goal.Test)).toList();
  }

  /** If one input gives all that a step changes of the key, a path uses each of its rows once. */
  private double mostSteps(Clause clause, Definition relation) {
    List<Integer> invariant = new LogicalProgram.Stratum(List.of(relation)).invariantColumns();
    List<Register> changed = clause.head().at(Lists.without(relation.keyColumns(), invariant));
    return clause.atoms().stream()
        .filter(
            atom -> inputs.containsKey(atom.relation()) && atom.variables().containsAll(changed))
        .mapToDouble(atom -> (double) Objects.requireNonNull(inputs.get(atom.relation())).rows())
        .min()
        .orElse(COUNTS.high());
  }

  private static Interval widened(Interval old, Interval grown, Type type) {
    Interval all = Interval.of(type);
    return new Interval(
        grown.low() < old.low() ? Math.min(all.low(), grown.low()) : old.low(),
        grown.high() > old.high() ? Math.max(all.high(), grown.high()) : old.high(),
        false);
  }

  /** Empty unless every group certainly has a result. */
  private Optional<Interval> reduced(
      Reduction.Function function, List<Interval> columns, Type type, Definition rows) {
    if (function == Reduction.Function.COUNT) {
      return Optional.of(COUNTS);
    } else if (!columns.getLast().isFinite()) {
      return Optional.empty();
    } else if (function == Reduction.Function.MEAN) {
      return Optional.of(columns.getLast());
    }
    // Doubling covers rounding.
    Interval sum = columns.getLast().union(Interval.between(0, 0)).times(2 * mostRows(rows));
    return Optional.of(sum)
        .filter(_ -> function == Reduction.Function.SUM && (type == Type.FLOAT || sum.fits(type)));
  }

  private long mostRows(Definition relation) {
    double most = 0;
    for (Clause clause : relation.clauses()) {
      most +=
          clause.body().stream()
              .filter(Goal::multiplies)
              .mapToDouble(goal ->
                  goal.relation()
                      .map(inputs::get)
                      .filter(RelationStats::isShared)
                      .map(input -> (double) input.rows())
                      .orElse(COUNTS.high()))
              .reduce(1, (a, b) -> a * b);
    }
    return (long) Math.min(most, COUNTS.high());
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
      Type type = definition.sealedTypes().get(groups);
      Optional<Interval> result = reduced(function, columns, type, definition);
      columns.subList(groups, columns.size()).clear();
      columns.add(result.orElse(Interval.of(type)));
      columns.add(result.isPresent() ? Interval.between(0, 0) : COUNTS);
    } else if (definition.method() instanceof Definition.CountedDown(var countdown)) {
      int groups = countdown.groupColumns();
      columns.subList(groups, columns.size()).clear();
      definition.sealedTypes().stream().skip(groups).map(Interval::of).forEach(columns::add);
    } else if (definition.method() instanceof Definition.BySteps) {
      return new ArrayList<>(definition.types().stream().map(Interval::of).toList());
    } else if (definition.method() instanceof Definition.Quantile(int groups, _)) {
      boolean isFinite = columns.getLast().isFinite();
      columns.subList(groups, columns.size()).clear();
      columns.addAll(List.of(Interval.of(Type.FLOAT), isFinite ? Interval.between(0, 0) : COUNTS));
    } else if (definition.merge() == Merge.COUNT
        || definition.method() instanceof Definition.RunningTotal) {
      columns.set(columns.size() - 1, COUNTS);
    }
    return columns;
  }
}
