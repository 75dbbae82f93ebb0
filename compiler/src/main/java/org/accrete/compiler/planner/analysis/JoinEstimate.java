package org.accrete.compiler.planner.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.table.Statistics;

/**
 * How many bindings a conjunction has, by the textbook assumptions: columns are independent, and
 * the side of a join with fewer keys has only keys of the other. Comparisons of an input's column
 * with a constant are tried on its sample.
 */
public final class JoinEstimate {
  /** A unique value may be in the sample by chance, but not twice. */
  private static final double LEAST_SAMPLED_SHARE = 2.0 / Statistics.SAMPLE_ROWS;

  private final ProgramStatistics statistics;
  private final List<Goal> body;
  private final List<Goal.Define> constants;
  private final Map<Register, Double> distinct = new HashMap<>();
  private double rows = 1;

  JoinEstimate(List<Goal> body, ProgramStatistics statistics) {
    this.statistics = statistics;
    this.body = body;
    constants =
        Lists.ofKind(Goal.Define.class, body).stream()
            .filter(goal -> goal.reads().isEmpty())
            .toList();
    List<Goal> waiting = new ArrayList<>(body);
    while (true) {
      Optional<Goal> next = leastFanOut(waiting);
      if (next.isEmpty()) {
        return;
      }
      waiting.remove(next.get());
      waiting.removeIf(goal -> goal.restates(next.get()));
      apply(next.get());
    }
  }

  /** Of the goals that are ready. Those that cannot multiply the rows come first. */
  private Optional<Goal> leastFanOut(List<Goal> waiting) {
    record Option(Goal goal, double fanOut) {}
    List<Goal> ready =
        waiting.stream().filter(goal -> distinct.keySet().containsAll(goal.reads())).toList();
    boolean allMultiply = ready.stream().allMatch(Goal::multiplies);
    return ready.stream()
        .filter(goal -> allMultiply || !goal.multiplies())
        .map(goal -> new Option(goal, fanOut(goal)))
        .min(Comparator.comparingDouble(Option::fanOut))
        .map(Option::goal);
  }

  public double rows() {
    return rows;
  }

  /** How many different values the variables take together. */
  public double distinct(List<Register> variables) {
    return Math.max(1, Math.min(rows, combinations(variables)));
  }

  private double combinations(List<Register> variables) {
    return variables.stream()
        .distinct()
        .mapToDouble(variable -> distinct.getOrDefault(variable, 1.0))
        .reduce(1, (a, b) -> a * b);
  }

  private void apply(Goal goal) {
    double fanOut = fanOut(goal);
    switch (goal) {
      case Goal.Match(Atom atom) -> {
        Cardinality relation = statistics.cardinality(atom.relation());
        atom.columns()
            .forEach(at -> distinct.merge(atom.at(at), relation.distinct().get(at), Math::min));
      }
      case Goal.Define _, Goal.Subquery _ ->
          distinct.merge(goal.binds().getFirst(), combinations(goal.reads()), Math::min);
      case Goal.Range(Register variable, _) -> distinct.merge(variable, fanOut, Math::min);
      case Goal.Absent _, Goal.Test _ -> {}
    }
    rows = Math.min(rows * fanOut, Float.MAX_VALUE);
  }

  /**
   * How many times as common as the average value the key's constants are, where an input's sample
   * has them. A value that stands for "none" may be in every hundredth row of a nearly unique
   * column.
   */
  private double skewOfConstants(Goal match, Atom key) {
    Cardinality relation = statistics.cardinality(key.relation());
    double skew = 1;
    for (Goal.Define constant : constants) {
      if (key.variables().contains(constant.variable())) {
        double values = relation.distinct(key.columnsOf(constant.binds()));
        double share =
            SampledSelectivity.of(constant, List.of(match), statistics::input).orElse(0.0);
        skew = Math.max(skew, share >= LEAST_SAMPLED_SHARE ? share * values : 1);
      }
    }
    return key.variables().containsAll(match.binds()) ? 1 : skew;
  }

  private double fanOut(Goal goal) {
    return switch (goal) {
      case Goal.Match(Atom atom) -> {
        Cardinality relation = statistics.cardinality(atom.relation());
        Atom key = atom.only(distinct::containsKey);
        yield Math.min(relation.rows(), relation.distinct(atom.columns()))
            * SampledSelectivity.of(goal, body, statistics::input).orElse(1.0)
            * skewOfConstants(goal, key)
            / Math.max(relation.distinct(key.columns()), distinct(key.variables()));
      }
      case Goal.Define(Register variable, _) ->
          distinct.containsKey(variable) ? 1 / Math.max(1, combinations(List.of(variable))) : 1;
      case Goal.Range(Register variable, _) -> {
        Interval values = statistics.bounds(body).of(variable);
        double length = values.high() - values.low();
        yield length >= 1 && length < Integer.MAX_VALUE ? length : Heuristics.DEFAULT_RANGE_LENGTH;
      }
      case Goal.Test _ ->
          SampledSelectivity.of(goal, body, statistics::input)
              .orElse(Heuristics.DEFAULT_SELECTIVITY);
      case Goal.Absent _ -> Heuristics.DEFAULT_SELECTIVITY;
      case Goal.Subquery _ -> 1;
    };
  }
}
