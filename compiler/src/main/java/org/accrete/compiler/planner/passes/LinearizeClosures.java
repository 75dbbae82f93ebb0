package org.accrete.compiler.planner.passes;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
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
 *
 * <p>If other rules extend pairs at one end, the steps are added at that end too. A rule that
 * reverses pairs is applied to the steps. Whatever any other rule derives counts as a step.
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
        program.strata().stream()
            .filter(LogicalProgram.Stratum::isPlain)
            .flatMap(stratum -> stratum.definitions().stream())
            .flatMap(relation -> linearize(relation, names).stream())
            .toList());
  }

  private static List<Definition> linearize(Definition closure, RelationNames names) {
    List<Clause> compositions =
        closure.clauses().stream().filter(LinearizeClosures::composes).toList();
    if (closure.merge() != Merge.SET || compositions.size() != 1) {
      return List.of();
    }
    Clause composing = compositions.getFirst();
    List<Clause> others = Lists.minus(closure.clauses(), composing);
    List<Goal.Match> sides = ownAtoms(composing);
    Goal.Match kept =
        Collections.max(
            sides, Comparator.comparingInt(side -> extensions(others, composing, side).size()));
    Goal.Match replaced = Lists.minus(sides, kept).getFirst();
    List<Clause> extensions = extensions(others, composing, kept);
    List<Clause> recursive = others.stream().filter(each -> !ownAtoms(each).isEmpty()).toList();
    Definition steps =
        closure.renamedTo(
            names.next("steps of %s", closure.name()), Lists.without(others, extensions));
    Clause extending =
        composing.with(
            composing.head(),
            composing.body().stream()
                .map(goal -> goal.equals(replaced) ? goal.onRelation(_ -> steps.name()) : goal)
                .toList());
    return List.of(
        recursive.size() == 1 && reverses(recursive.getFirst(), composing)
            ? steps.renamed(name -> name.equals(closure.name()) ? steps.name() : name)
            : steps,
        closure.with(
            Lists.concat(
                List.of(Clause.copying(closure.name(), steps.name(), closure.types()), extending),
                extensions)));
  }

  private static List<Goal.Match> ownAtoms(Clause clause) {
    return clause.matches(List.of(clause.head().relation()));
  }

  /**
   * The linear clauses that ignore the end which the composition takes from this side, and keep its
   * further columns. Applying one before a composition or after it gives the same pair.
   */
  private static List<Clause> extensions(List<Clause> clauses, Clause composing, Goal.Match side) {
    Atom head = composing.head();
    List<Integer> given =
        head.columns().stream().filter(column -> side.atom().has(column, head.at(column))).toList();
    List<Integer> end =
        given.stream()
            .filter(column -> composing.onlyPassesOn(side.atom(), List.of(column)))
            .toList();
    return clauses.stream()
        .filter(clause -> ownAtoms(clause).size() == 1)
        .filter(clause -> {
          Atom previous = ownAtoms(clause).getFirst().atom();
          return clause.onlyPassesOn(previous, end)
              && given.stream().allMatch(column -> previous.has(column, clause.head().at(column)));
        })
        .toList();
  }

  /** Whether the clause only swaps columns, in a way that leaves the composition as it is. */
  private static boolean reverses(Clause clause, Clause composing) {
    if (!Normalize.isSwap(clause)
        || ownAtoms(composing).stream()
            .anyMatch(side -> !side.atom().columns().equals(composing.head().columns()))) {
      return false;
    }
    List<Integer> order = clause.projected().orElseThrow().columnsOf(clause.head().variables());
    UnaryOperator<Atom> swap =
        atom ->
            atom.relation().equals(clause.head().relation())
                ? Atom.of(atom.relation(), atom.at(order))
                : atom;
    Clause swapped =
        composing.with(
            swap.apply(composing.head()),
            composing.body().stream()
                .map(goal ->
                    goal instanceof Goal.Match(Atom atom) ? new Goal.Match(swap.apply(atom)) : goal)
                .toList());
    return CanonicalForm.of(swapped).equals(CanonicalForm.of(composing));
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
