package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Inequality;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Store.Merge;

/**
 * Some value is greater than {@code m} exactly if the greatest is. So in {@code beaten(i) :-
 * item(g, i, m), item(g, _, n), n > m} the second atom becomes a {@code max} relation with one row
 * for each group, and the rows of a group are not paired.
 */
final class CompareWithExtremes implements Pass {
  /** Pairing the rows of smaller groups is as quick as finding their extremes first. */
  private static final int FEWEST_ROWS = 8;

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
      GroupComparison comparison =
          GroupComparison.of(clause, clause.head().variables(), test, side, other).orElse(null);
      if (comparison == null
          || stratum.isRecursive(comparison.offers())
          || !comparison.hasPairs(
              (double) statistics.thresholds().largeRows(), FEWEST_ROWS, program, statistics)
          || statistics.mayFail(clause)
          || statistics.mayFail(comparison.offers())) {
        return Optional.empty();
      }
      Clause offers = comparison.offers();
      String name =
          names.next(
              merge == Merge.MAX ? "greatest for %s" : "least for %s", clause.head().relation());
      Clause extreme = offers.deriving(name, offers.head().variables());
      added.add(Definition.of(merge, List.of(extreme)));
      return Optional.of(
          clause.with(
              clause.head(),
              Lists.concat(comparison.rest(), List.of(new Goal.Match(extreme.head()), test))));
    }
  }
}
