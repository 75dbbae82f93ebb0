package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.JoinEstimate;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;

/**
 * A clause that compares each of its other rows with every value of a group, as {@code item(g, _,
 * n), n > m} does.
 *
 * @param offers derives the group and a value
 * @param rest the other goals but the test. They bind the group
 */
record GroupComparison(Clause offers, List<Register> group, List<Goal> rest) {
  /** However often they are asked for, groups of one row are their own extremes. */
  private static final int FEWEST_IN_GROUP = 2;

  /**
   * Empty unless one side of the test is a variable that some goals bind only to have it compared.
   *
   * @param kept the variables of the head that must not depend on those goals
   */
  static Optional<GroupComparison> of(
      Clause clause, List<Register> kept, Goal test, Expression side, Expression other) {
    List<Goal> goals = Lists.minus(clause.body(), test);
    List<Register> outer = Lists.concat(kept, sourcesOf(other, goals));
    if (!(side instanceof Register value) || outer.contains(value)) {
      return Optional.empty();
    }
    List<Goal> part = Goal.connectedTo(List.of(value), goals, outer);
    List<Goal> rest = Lists.without(goals, part);
    List<Register> group = Goal.boundBy(part).stream().filter(outer::contains).toList();
    Clause offers = clause.with(Atom.of("", Lists.plus(group, value)), part);
    return Goal.evaluable(part).size() < part.size()
            || offers.atoms().isEmpty()
            || group.containsAll(Expressions.variables(other))
            || !Goal.boundBy(Goal.evaluable(rest)).containsAll(group)
        ? Optional.empty()
        : Optional.of(new GroupComparison(offers, group, rest));
  }

  /** The expression's variables, and those of the goals that give them their values. */
  private static List<Register> sourcesOf(Expression expression, List<Goal> goals) {
    List<Register> needed = new ArrayList<>(Expressions.variables(expression));
    List<Register> beside = new ArrayList<>();
    for (int at = 0; at < needed.size(); at++) {
      for (Goal goal : goals) {
        if (goal.binds().contains(needed.get(at))) {
          needed.addAll(Lists.without(goal.reads(), needed));
          beside.addAll(goal.binds());
        }
      }
    }
    return Lists.concat(needed, beside);
  }

  /** Whether there are more than so many pairs, with each value in {@code times} on average. */
  boolean hasPairs(double fewest, int times, LogicalProgram program, ProgramStatistics statistics) {
    JoinEstimate estimate = statistics.estimate(offers.body());
    double size = estimate.rows() / estimate.distinct(group);
    for (Atom atom : offers.atoms()) {
      if (atom.variables().containsAll(group)) {
        double share =
            shareOfTypicalGroup(atom.relation(), atom.columnsOf(group), program, statistics);
        size = Math.max(size, estimate.rows() * share);
      }
    }
    double pairs = size * statistics.estimate(rest).rows();
    return size >= statistics.thresholds().requiredRatio(FEWEST_IN_GROUP)
        && pairs > fewest
        && pairs >= estimate.rows() * statistics.thresholds().requiredRatio(times);
  }

  /** One large group is enough, and only the sample of an input shows that. */
  private static double shareOfTypicalGroup(
      String relation,
      List<Integer> columns,
      LogicalProgram program,
      ProgramStatistics statistics) {
    Stream<Atom> beneath =
        program.find(relation).filter(Definition::isPlainSet).stream()
            .flatMap(each -> each.clauses().stream())
            .flatMap(clause ->
                clause.atoms().stream()
                    .filter(atom -> atom.variables().containsAll(clause.head().at(columns)))
                    .map(atom -> atom.only(clause.head().at(columns)::contains)));
    return beneath
        .mapToDouble(atom -> sampledShare(atom.relation(), atom.columns(), statistics))
        .max()
        .orElseGet(() -> sampledShare(relation, columns, statistics));
  }

  private static double sampledShare(
      String relation, List<Integer> columns, ProgramStatistics statistics) {
    return statistics
        .input(relation)
        .map(input -> input.typicalGroupSize(columns) / (double) Math.max(1, input.rows()))
        .orElse(0.0);
  }
}
