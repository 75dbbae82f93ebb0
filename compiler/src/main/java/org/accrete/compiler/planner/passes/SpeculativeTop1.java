package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.IndexCatalog;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Tries each key's best candidate first, where a {@code min} or {@code max} is chosen from many
 * rows of one relation that must each be looked up in others. If that candidate passes, no other
 * can matter. Finding it reads the candidates where they lie; only the keys whose best one fails
 * are joined in full, so the worst case is two local passes more than the clause as written.
 *
 * @param asking the goals that say which keys are wanted
 * @param checks the goals that a candidate must pass
 */
public record SpeculativeTop1(
    Clause clause, List<Goal> asking, Goal.Match candidates, List<Goal> checks) {
  private static final int FEWEST_CANDIDATES = 32;

  /** The rewritten clause must promise to be this many times cheaper. */
  private static final double GAIN = 2;

  /** The definition must not be recursive, and all that it reads must be finished. */
  public static Definition apply(Definition definition, Worklist worklist) {
    if (definition.merge() != Merge.MIN && definition.merge() != Merge.MAX) {
      return definition;
    }
    List<Clause> clauses = new ArrayList<>();
    for (Clause written : definition.clauses()) {
      Clause clause = Simplifier.withoutUnusedColumns(Simplifier.unify(written));
      clauses.addAll(
          Lists.ofKind(Goal.Match.class, clause.body()).stream()
              .flatMap(match -> around(clause, match).stream())
              .filter(each -> each.pays(worklist))
              .findFirst()
              .map(each -> each.rewrite(definition.merge(), worklist))
              .orElse(List.of(written)));
    }
    return definition.with(clauses);
  }

  /**
   * Sorts the clause's other goals into those that ask and those that check, if the shape fits. A
   * clause that can fault is left alone, since rows that are skipped would hide their faults.
   */
  private static Optional<SpeculativeTop1> around(Clause clause, Goal.Match candidates) {
    List<Register> key = keyOf(clause);
    Register value = clause.head().variables().getLast();
    if (key.contains(value)
        || !candidates.binds().contains(value)
        || clause.body().stream().anyMatch(Goal::canFail)) {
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
    return fits
        ? Optional.of(new SpeculativeTop1(clause, asking, candidates, checks))
        : Optional.empty();
  }

  private boolean pays(Worklist worklist) {
    RelationStats stats = worklist.known(candidates.atom().relation()).orElse(null);
    if (stats == null) {
      return false;
    }
    PlannerThresholds thresholds = worklist.context().thresholds();
    List<Integer> link = candidates.atom().only(keyOf(clause)::contains).columns();
    double group = (double) stats.rows() / stats.distinct(link);
    if (stats.rows() <= thresholds.largeRows()
        || group < thresholds.requiredRatio(FEWEST_CANDIDATES)
        || new IndexCatalog(worklist.context())
            .available(stats).stream().noneMatch(index -> index.key().equals(link))) {
      return false;
    }
    Clause keys = clause.with(Atom.of("", keyOf(clause)), asking);
    return worklist
        .estimate(clause)
        .filter(asWritten ->
            worklist.estimate(keys).orElseThrow().rows() * group * GAIN < asWritten.cost())
        .isPresent();
  }

  /**
   * Defines four relations: the keys <em>asked</em> for, each one's <em>best</em> candidate, those
   * of the best that <em>passed</em> the checks, and the keys that are <em>left</em>. Returns a
   * clause that copies the third, and one that joins the fourth in full.
   */
  private List<Clause> rewrite(Merge merge, Worklist worklist) {
    // The heads of one rule share its body, but each has keys and best candidates of its own.
    String version = StageBuilder.version("" + clause.head() + clause.body() + candidates);
    String name = clause.head().relation() + version;
    List<Register> row = clause.head().variables();
    Atom asked = Atom.of(name + ".asked", keyOf(clause));
    Atom best = Atom.of(name + ".best", row);
    Atom passed = Atom.of(name + ".passed", row);
    Atom left = Atom.of(name + ".left", keyOf(clause));
    List<Goal> checked = Lists.plus(checks, candidates);
    Goal unpassed = new Goal.Absent(Atom.of(passed.relation(), keyOf(clause)));
    define(worklist, Merge.SET, asked, asking);
    define(worklist, merge, best, List.of(new Goal.Match(asked), candidates));
    define(worklist, merge, passed, Lists.plus(checked, new Goal.Match(best)));
    define(worklist, Merge.SET, left, List.of(new Goal.Match(asked), unpassed));
    return List.of(
        clause.with(clause.head(), List.of(new Goal.Match(passed))),
        clause.with(clause.head(), Lists.plus(checked, new Goal.Match(left))));
  }

  private void define(Worklist worklist, Merge merge, Atom head, List<Goal> body) {
    worklist.define(Definition.of(merge, List.of(clause.with(head, body))));
  }

  private static List<Register> keyOf(Clause clause) {
    List<Register> row = clause.head().variables();
    return row.subList(0, row.size() - 1);
  }
}
