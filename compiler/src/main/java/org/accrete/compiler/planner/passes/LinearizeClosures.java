package org.accrete.compiler.planner.passes;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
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
                goal.equals(new Goal.Match(composing.atoms().getLast()))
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
   * Whether the clause is {@code r(k, x, z) :- r(k, x, y), r(k, y, z)} for some tuples of columns.
   * Composition is then associative, so every pair is a shorter one followed by a single step.
   */
  private static boolean composes(Clause clause) {
    Atom head = clause.head();
    List<Atom> atoms = clause.atoms();
    boolean twoWholeAtoms =
        atoms.size() == 2
            && atoms.stream()
                .allMatch(atom ->
                    atom.relation().equals(head.relation())
                        && atom.columns().equals(head.columns()))
            && Stream.of(head, atoms.getFirst(), atoms.getLast())
                .noneMatch(atom -> Lists.hasRepeats(atom.variables()));
    if (!twoWholeAtoms) {
      return false;
    }
    Atom left = atoms.getFirst();
    Atom right = atoms.getLast();
    List<Integer> fromLeft =
        head.columns().stream().filter(at -> left.has(at, head.at(at))).toList();
    List<Integer> fromRight =
        head.columns().stream().filter(at -> right.has(at, head.at(at))).toList();
    List<Register> endOfLeft = left.at(Lists.without(head.columns(), fromLeft));
    List<Register> startOfRight = right.at(Lists.without(head.columns(), fromRight));
    List<Register> keys = head.at(fromLeft.stream().filter(fromRight::contains).toList());
    return Lists.concat(fromLeft, fromRight).containsAll(head.columns())
        && !endOfLeft.isEmpty()
        && Set.copyOf(endOfLeft).equals(Set.copyOf(startOfRight))
        && Collections.disjoint(endOfLeft, head.variables())
        && clause.body().stream()
            .allMatch(goal ->
                goal instanceof Goal.Match
                    || (!goal.canFail() && keys.containsAll(goal.variables())));
  }
}
