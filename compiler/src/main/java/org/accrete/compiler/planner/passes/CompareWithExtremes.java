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
import org.accrete.compiler.planner.logical.Inequality;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Some value is greater than {@code m} exactly if the greatest is. So in {@code beaten(i) :-
 * item(g, i, m), item(g, _, n), n > m} the second atom becomes a {@code max} relation with one row
 * for each group, and the rows of a group are not paired.
 */
final class CompareWithExtremes implements Pass {
  /** Pairing the rows of smaller groups is as quick as finding their extremes first. */
  private static final int FEWEST_ROWS = 8;

  /** However often they are asked for, groups of one row are their own extremes. */
  private static final int FEWEST_IN_GROUP = 2;

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      Rewriter rewriter = new Rewriter(program, stratum, statistics, names, changed);
      for (Definition relation : stratum.definitions()) {
        Definition rewritten = relation.rewriteClauses(clause -> List.of(rewriter.rewrite(clause)));
        changed.add(rewritten);
      }
    }
    return program.with(changed);
  }

  private record Rewriter(
      LogicalProgram program,
      LogicalProgram.Stratum stratum,
      ProgramStatistics statistics,
      RelationNames names,
      List<Definition> added) {

    Clause rewrite(Clause clause) {
      for (Goal goal : clause.atoms().size() < 2 ? List.<Goal>of() : clause.body()) {
        Optional<Clause> rewritten =
            Inequality.of(goal)
                .flatMap(test ->
                    extract(clause, goal, test.greater(), test.lesser(), Merge.MAX)
                        .or(() -> extract(clause, goal, test.lesser(), test.greater(), Merge.MIN)));
        if (rewritten.isPresent()) {
          return rewritten.get();
        }
      }
      return clause;
    }

    /** Empty unless the side is a variable that some goals bind only for the test to compare. */
    private Optional<Clause> extract(
        Clause clause, Goal test, Expression side, Expression other, Merge merge) {
      List<Goal> goals = Lists.minus(clause.body(), test);
      List<Register> outer = Lists.concat(clause.head().variables(), sourcesOf(other, goals));
      if (!(side instanceof Register value) || outer.contains(value)) {
        return Optional.empty();
      }
      List<Goal> part = Goal.connectedTo(List.of(value), goals, outer);
      List<Goal> rest = Lists.without(goals, part);
      List<Register> group = Goal.boundBy(part).stream().filter(outer::contains).toList();
      Clause offers = clause.with(Atom.of("", Lists.plus(group, value)), part);
      if (Goal.evaluable(part).size() < part.size()
          || offers.atoms().isEmpty()
          || group.containsAll(Expressions.variables(other))
          || !Goal.boundBy(Goal.evaluable(rest)).containsAll(group)
          || stratum.isRecursive(offers)
          || !pays(offers, group, rest)
          || statistics.mayFail(clause)
          || statistics.mayFail(offers)) {
        return Optional.empty();
      }
      String name =
          names.next(
              merge == Merge.MAX ? "greatest for %s" : "least for %s", clause.head().relation());
      Clause extreme = offers.deriving(name, offers.head().variables());
      added.add(Definition.of(merge, List.of(extreme)));
      return Optional.of(
          clause.with(
              clause.head(), Lists.concat(rest, List.of(new Goal.Match(extreme.head()), test))));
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

    private boolean pays(Clause offers, List<Register> group, List<Goal> rest) {
      JoinEstimate estimate = statistics.estimate(offers.body());
      double size = estimate.rows() / estimate.distinct(group);
      for (Atom atom : offers.atoms()) {
        if (atom.variables().containsAll(group)) {
          size =
              Math.max(
                  size,
                  estimate.rows() * shareOfTypicalGroup(atom.relation(), atom.columnsOf(group)));
        }
      }
      double pairs = size * statistics.estimate(rest).rows();
      return size >= statistics.thresholds().requiredRatio(FEWEST_IN_GROUP)
          && pairs > statistics.thresholds().largeRows()
          && pairs >= estimate.rows() * statistics.thresholds().requiredRatio(FEWEST_ROWS);
    }

    /** One large group is enough, and only the sample of an input shows that. */
    private double shareOfTypicalGroup(String relation, List<Integer> columns) {
      Stream<Atom> beneath =
          program.find(relation).filter(Definition::isPlainSet).stream()
              .flatMap(each -> each.clauses().stream())
              .flatMap(clause ->
                  clause.atoms().stream()
                      .filter(atom -> atom.variables().containsAll(clause.head().at(columns)))
                      .map(atom -> atom.only(clause.head().at(columns)::contains)));
      return beneath
          .mapToDouble(atom -> sampledShare(atom.relation(), atom.columns()))
          .max()
          .orElseGet(() -> sampledShare(relation, columns));
    }

    private double sampledShare(String relation, List<Integer> columns) {
      return statistics
          .input(relation)
          .map(input -> input.typicalGroupSize(columns) / (double) Math.max(1, input.rows()))
          .orElse(0.0);
    }
  }
}
