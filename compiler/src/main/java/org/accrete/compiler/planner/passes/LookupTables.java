package org.accrete.compiler.planner.passes;

import java.util.List;
import java.util.function.Predicate;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.core.plan.Expression.Register;

/**
 * Finds the small relations through which a clause joins large inputs, as {@code previous} does in
 * {@code member(p, t, h), previous(s, t), member(p, s, a)}. Like the equation {@code s = t - 1},
 * they are part of the join. A small relation that only selects rows of one atom is not.
 */
final class LookupTables {
  /** The large input has at least this many rows for each of theirs. */
  private static final int SIZE_RATIO = 256;

  private LookupTables() {}

  /** The goals on such relations, none of which may be among those that are still growing. */
  static List<Goal> in(Clause clause, List<String> growing, ProgramStatistics statistics) {
    List<Atom> large =
        clause.body().stream()
            .flatMap(goal -> goal.tableAtom().stream())
            .filter(atom -> statistics.isLargeInput(atom.relation()))
            .toList();
    double largest = statistics.largest(large.stream().map(Atom::relation).toList());
    long ratio = statistics.thresholds().requiredRatio(SIZE_RATIO);
    Predicate<String> isSmall =
        name ->
            !growing.contains(name)
                && !statistics.isLargeInput(name)
                && statistics.rows(name) * ratio <= largest;
    List<Goal> small =
        List.copyOf(clause.matches(clause.relationsRead().stream().filter(isSmall).toList()));
    return Goal.connectedParts(small).stream()
        .filter(part -> connectsAtoms(part, large))
        .flatMap(List::stream)
        .toList();
  }

  private static boolean connectsAtoms(List<Goal> part, List<Atom> atoms) {
    List<Register> shared =
        Goal.boundBy(part).stream()
            .filter(
                variable -> atoms.stream().anyMatch(atom -> atom.variables().contains(variable)))
            .toList();
    return !shared.isEmpty()
        && atoms.stream().noneMatch(atom -> atom.variables().containsAll(shared));
  }
}
