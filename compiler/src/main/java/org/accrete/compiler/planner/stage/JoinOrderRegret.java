package org.accrete.compiler.planner.stage;

import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;

/**
 * What a running recursion's rules cost, by the sizes that its relations have reached.
 *
 * @param asPlanned at least, in the join orders that were chosen before those were known
 * @param atBest in the best orders
 */
public record JoinOrderRegret(double asPlanned, double atBest) {
  public static final JoinOrderRegret NONE = new JoinOrderRegret(0, 0);

  /** Then starting again should add no more than an eighth to the work done so far. */
  private static final long GREAT = 8;

  /** Nothing for relations that have not been observed. */
  public static JoinOrderRegret of(
      List<Definition> group, AccessPathEnumerator accessPaths, Map<String, Long> observedRows) {
    List<String> names = group.stream().map(Definition::name).toList();
    if (!names.stream().map(StageBuilder::displayName).allMatch(observedRows::containsKey)) {
      return NONE;
    }
    AccessPathEnumerator guessed = accessPaths.forRecursion(group, Map.of());
    AccessPathEnumerator informed = accessPaths.forRecursion(group, observedRows);
    return group.stream()
        .flatMap(relation -> relation.clauses().stream())
        .filter(clause -> !clause.matches(names).isEmpty())
        .map(clause -> of(clause, clause.matches(names), guessed, informed))
        .reduce(NONE, JoinOrderRegret::plus);
  }

  private static JoinOrderRegret of(
      Clause clause,
      List<Goal.Match> growing,
      AccessPathEnumerator guessed,
      AccessPathEnumerator informed) {
    List<List<Goal>> cuts = Lists.plus(guessed.bestFrom(clause, growing).cuts(), List.of());
    List<Goal.Match> first =
        growing.stream().filter(each -> !cuts.getFirst().contains(each)).toList();
    double dearestPrefix =
        cuts.stream()
            .map(later -> clause.prefix("", later))
            .mapToDouble(prefix -> informed.bestFrom(prefix, first).estimate().totalCost())
            .max()
            .orElseThrow();
    return new JoinOrderRegret(
        dearestPrefix, informed.bestFrom(clause, growing).estimate().totalCost());
  }

  public JoinOrderRegret plus(JoinOrderRegret other) {
    return new JoinOrderRegret(asPlanned + other.asPlanned, atBest + other.atBest);
  }

  /** Whether the recursion is better given up and planned again. */
  public boolean isGreat(PlannerThresholds thresholds) {
    return asPlanned > atBest * Math.max(1, thresholds.requiredRatio(GREAT));
  }
}
