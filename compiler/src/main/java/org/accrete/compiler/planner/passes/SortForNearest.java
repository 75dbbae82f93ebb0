package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.rows.Ordering;
import org.accrete.core.rows.SortKey;

/**
 * Finds the least value of a group above a bound, or the greatest below it, as an as-of join does.
 * In {@code min c : { child(p, c), c > a }} a join would pair every bound with every value. Instead
 * they are sorted together, and each gets the number of values before it. A bound then has the same
 * number as the value that follows it.
 */
final class SortForNearest implements Pass {
  /** Sorting a value and finding it again costs about as much as so many comparisons. */
  private static final int FEWEST_BOUNDS = 32;

  /** The further stages take as long as pairing so many times the rows of a large relation. */
  private static final int FEWEST_PAIRS_PER_LARGE = 8;

  /** A value's place among rows with the same key. A bound comes just before or after. */
  private static final int VALUE = 1;

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    Rewriter rewriter = new Rewriter(program, statistics, program.newNames(), new ArrayList<>());
    // The sizes of recursions, and the numbers of merged values, are guesses that run far too high.
    Set<String> guessed = new HashSet<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      Definition relation = stratum.definitions().getFirst();
      boolean hasEstimates =
          !stratum.isRecursive()
              && stratum.isPlain()
              && Collections.disjoint(guessed, stratum.inputs());
      if (!hasEstimates || relation.merge() != Merge.SET) {
        guessed.addAll(stratum.names());
      }
      if (hasEstimates && (relation.merge() == Merge.MIN || relation.merge() == Merge.MAX)) {
        Definition rewritten =
            relation.rewriteClauses(
                clause -> List.of(rewriter.rewrite(clause, relation.merge() == Merge.MIN)));
        rewriter.changed().add(rewritten);
      }
    }
    return program.with(rewriter.changed());
  }

  private record Rewriter(
      LogicalProgram program,
      ProgramStatistics statistics,
      RelationNames names,
      List<Definition> changed) {

    Clause rewrite(Clause clause, boolean rises) {
      List<Register> head = clause.head().variables();
      double fewestPairs = FEWEST_PAIRS_PER_LARGE * (double) statistics.thresholds().largeRows();
      for (Goal test : clause.atoms().size() < 2 ? List.<Goal>of() : clause.body()) {
        Inequality sides = Inequality.of(test).orElse(null);
        if (sides == null || !head.getLast().equals(rises ? sides.greater() : sides.lesser())) {
          continue;
        }
        Expression bound = rises ? sides.lesser() : sides.greater();
        Optional<GroupComparison> comparison =
            GroupComparison.of(
                    clause, head.subList(0, head.size() - 1), test, head.getLast(), bound)
                .filter(each -> each.hasPairs(fewestPairs, FEWEST_BOUNDS, program, statistics))
                .filter(each -> canBeSplit(clause, each, bound));
        if (comparison.isPresent()) {
          return sorted(clause, comparison.get(), bound, rises, isStrict(test));
        }
      }
      return clause;
    }

    /**
     * The values and the bounds are each derived alone, and so in bindings that the other drops.
     */
    private boolean canBeSplit(Clause clause, GroupComparison comparison, Expression bound) {
      List<Goal> bounds = Lists.plus(comparison.rest(), new Goal.Test(bound));
      Register value = clause.head().variables().getLast();
      return bound.type() == value.type()
          && Goal.evaluable(bounds).size() == bounds.size()
          && !statistics.mayFail(clause)
          && !statistics.mayFail(comparison.offers())
          && !statistics.mayFail(clause.with(Atom.of(""), bounds));
    }

    private static boolean isStrict(Goal test) {
      return test instanceof Goal.Test(Expression.Apply(ScalarOperator operator, _, _))
          && (operator == ScalarOperator.LESS || operator == ScalarOperator.GREATER);
    }

    private Clause sorted(
        Clause clause,
        GroupComparison comparison,
        Expression bound,
        boolean rises,
        boolean strict) {
      List<Register> group = comparison.group();
      Register value = clause.head().variables().getLast();
      Register key = clause.variables().fresh(value.type());
      Register tie = clause.variables().fresh(Type.NUMBER);
      Register place = clause.variables().fresh(Type.NUMBER);
      String rows = names.next("values and bounds of %s", clause.head().relation());
      Atom valueRow = Atom.of(rows, Lists.concat(group, List.of(value, tie, place)));
      Atom boundRow = Atom.of(rows, Lists.concat(group, List.of(key, tie, place)));
      Goal isValue = number(tie, VALUE);
      Clause values = comparison.offers().with(valueRow, comparison.offers().body());
      Clause bounds =
          clause
              .with(boundRow, comparison.rest())
              .and(new Goal.Define(key, bound), number(tie, strict ? VALUE + 1 : VALUE - 1));
      List<SortKey> order =
          List.of(new SortKey(group.size(), !rises), new SortKey(group.size() + 1, false));
      changed.add(
          Definition.of(
                  Merge.SET,
                  List.of(values.and(isValue, number(place, 1)), bounds.and(number(place, 0))))
              .by(new Definition.RunningTotal(group.size(), order, Ordering.UNLIMITED)));

      // Many bounds may share a number, so the values are looked up in a table of their own.
      Atom byPlace =
          Atom.of(
              names.next("values in order of %s", clause.head().relation()),
              Lists.concat(group, List.of(place, value)));
      Clause numbered = clause.with(byPlace, List.of(new Goal.Match(valueRow), isValue));
      changed.add(Definition.of(Merge.SET, List.of(numbered)).stored());
      return clause
          .with(clause.head(), bounds.body())
          .and(new Goal.Match(boundRow), new Goal.Match(byPlace))
          .unified();
    }

    private static Goal number(Register variable, long value) {
      return new Goal.Define(variable, Expressions.number(value));
    }
  }
}
