package org.accrete.compiler.planner.passes;

import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Rewrites a transitive closure that joins itself with itself as one that adds a step at a time.
 * The pairs are the same, but each is then derived once for each last step, not once for every
 * vertex on the way, and is stored once instead of twice. A vertex may have several columns, and
 * further columns may be passed on unchanged.
 */
final class LinearizeClosures implements Pass {
  /** The clauses that may fail only get another head. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    return program.with(
        program.strata().stream().flatMap(stratum -> linearize(stratum, names).stream()).toList());
  }

  private static List<Definition> linearize(LogicalProgram.Stratum stratum, RelationNames names) {
    Definition closure = stratum.definitions().getFirst();
    if (stratum.definitions().size() > 1 || !stratum.isPlain() || closure.merge() != Merge.SET) {
      return List.of();
    }
    List<Clause> recursive = closure.clauses().stream().filter(stratum::isRecursive).toList();
    if (recursive.size() != 1 || !composes(recursive.getFirst())) {
      return List.of();
    }
    Clause composing = recursive.getFirst();
    String steps = names.next("steps of %s", closure.name());
    List<Goal> extending =
        composing.body().stream()
            .map(goal ->
                goal.equals(composing.matches(stratum.names()).getLast())
                    ? goal.onRelation(_ -> steps)
                    : goal)
            .toList();
    return List.of(
        closure.renamedTo(steps, Lists.minus(closure.clauses(), composing)),
        closure.with(
            List.of(
                Clause.copying(closure.name(), steps, closure.types()),
                composing.with(composing.head(), extending))));
  }

  /**
   * Whether the clause is {@code r(k, x, z) :- r(k, x, a), between(k, a, b), r(k, b, z)} for some
   * tuples of columns and any goals between. Composition is then associative, so every pair is a
   * shorter one followed by a single step.
   */
  private static boolean composes(Clause clause) {
    Atom head = clause.head();
    List<Goal.Match> recursive = clause.matches(List.of(head.relation()));
    if (recursive.size() != 2 || clause.canFail() || Lists.hasRepeats(head.variables())) {
      return false;
    }
    Map<Register, Integer> uses = clause.uses();
    return head.columns().stream()
        .allMatch(column -> {
          long sides =
              recursive.stream().filter(match -> match.atom().has(column, head.at(column))).count();
          return sides == 2 || (sides == 1 && uses.getOrDefault(head.at(column), 0) == 2);
        });
  }
}
