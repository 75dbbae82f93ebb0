package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.analysis.Cardinality;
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
 * Tries each key's best candidate first, where a {@code min} or {@code max} is chosen from many
 * rows of one input that must each be looked up in other relations. If that candidate passes, no
 * other can matter. Finding it reads the candidates where they lie; only the keys whose best one
 * fails are joined in full, so the worst case is one local pass more than the clause as written.
 */
final class SpeculativeTop1 implements Pass {
  private static final int FEWEST_CANDIDATES = 10;

  /**
   * @param asking the goals that say which keys are wanted
   * @param checks the goals that a candidate must pass
   */
  private record Parts(
      Clause clause, List<Goal> asking, Goal.Match candidates, List<Goal> checks) {}

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      Definition relation = stratum.definitions().getFirst();
      if (!stratum.isRecursive()
          && (relation.merge() == Merge.MIN || relation.merge() == Merge.MAX)) {
        Definition rewritten =
            relation.rewriteClauses(clause ->
                Lists.ofKind(Goal.Match.class, clause.body()).stream()
                    .filter(match -> statistics.isLargeInput(match.atom().relation()))
                    .flatMap(match -> around(clause, match).stream())
                    .filter(parts -> pays(parts, statistics))
                    .findFirst()
                    .map(parts -> rewrite(parts, relation.merge(), names, changed))
                    .orElse(List.of(clause)));
        changed.add(rewritten);
      }
    }
    return program.with(changed);
  }

  /** Sorts the clause's other goals into those that ask and those that check, if the shape fits. */
  private static Optional<Parts> around(Clause clause, Goal.Match candidates) {
    List<Register> key = keyOf(clause);
    Register value = clause.head().variables().getLast();
    if (key.contains(value) || !candidates.binds().contains(value)) {
      return Optional.empty();
    }
    List<Goal> others = Lists.minus(clause.body(), candidates);
    Set<Register> dependent = new HashSet<>(Lists.without(candidates.binds(), key));
    List<Goal> checks = List.of();
    for (int known = -1; known < checks.size(); ) {
      known = checks.size();
      checks =
          others.stream()
              .filter(goal -> goal.variables().stream().anyMatch(dependent::contains))
              .toList();
      checks.forEach(goal -> dependent.addAll(Lists.without(goal.variables(), key)));
    }
    List<Goal> asking = Lists.without(others, checks);
    boolean fits =
        Goal.evaluable(asking).size() == asking.size()
            && Goal.boundBy(asking).containsAll(key)
            && candidates.binds().stream().anyMatch(key::contains)
            && checks.stream().anyMatch(goal -> goal.relation().isPresent());
    return fits ? Optional.of(new Parts(clause, asking, candidates, checks)) : Optional.empty();
  }

  private static boolean pays(Parts parts, ProgramStatistics statistics) {
    Atom atom = parts.candidates().atom();
    Cardinality size = statistics.cardinality(atom.relation());
    double group =
        size.rows() / size.distinct(atom.only(keyOf(parts.clause())::contains).columns());
    return group >= statistics.thresholds().requiredRatio(FEWEST_CANDIDATES)
        && statistics.estimate(parts.asking()).rows() * group > statistics.thresholds().largeRows()
        && !statistics.mayFail(parts.clause());
  }

  /**
   * Adds two relations: each key's best candidate, and those of the best that passed the checks.
   * Returns a clause that copies the second, and one that joins the other keys in full.
   */
  private static List<Clause> rewrite(
      Parts parts, Merge merge, RelationNames names, List<Definition> added) {
    Clause clause = parts.clause();
    String name = clause.head().relation();
    List<Register> row = clause.head().variables();
    Atom best = Atom.of(names.next("best candidates for %s", name), row);
    Atom passed = Atom.of(names.next("confirmed candidates for %s", name), row);
    List<Goal> checked = Lists.plus(parts.checks(), parts.candidates());
    Goal unconfirmed = new Goal.Absent(Atom.of(passed.relation(), keyOf(clause)));
    Goal asked = new Goal.Match(Atom.of(best.relation(), keyOf(clause)));
    added.add(
        Definition.of(
            merge, List.of(clause.with(best, Lists.plus(parts.asking(), parts.candidates())))));
    added.add(
        Definition.of(
            merge, List.of(clause.with(passed, Lists.plus(checked, new Goal.Match(best))))));
    return List.of(
        clause.with(clause.head(), List.of(new Goal.Match(passed))),
        clause.with(clause.head(), Lists.concat(checked, List.of(asked, unconfirmed))));
  }

  private static List<Register> keyOf(Clause clause) {
    List<Register> row = clause.head().variables();
    return row.subList(0, row.size() - 1);
  }
}
