package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Route;

/**
 * Moves that search within a group. A relation that is joined with itself on one column, and on a
 * second that is computed, needs only one index and no exchange: each group is joined with itself.
 */
final class GroupLocalJoin {
  /** Hashing one row of a group. */
  private static final double HASH = 0.5;

  /** Smaller groups are not worth fetching and hashing one by one. */
  private static final long FEWEST_ROWS = 8;

  /** Groups that are being scanned, or can be halved, need only be more than single rows. */
  private static final double FEWEST_ROWS_AT_HAND = 1.25;

  private GroupLocalJoin() {}

  /** The indexes in which the rows of this atom would lie with their partners in later ones. */
  static List<Index> forSelfJoin(
      Clause clause, Goal.Match first, RelationStats stats, long largeRows) {
    Atom atom = first.atom();
    List<Atom> others =
        Lists.minus(clause.body(), first).stream()
            .flatMap(goal -> goal.tableAtom().stream())
            .filter(other -> other.relation().equals(atom.relation()))
            .toList();
    List<Integer> columns =
        Stream.concat(Stream.of(atom), others.stream())
            .flatMap(each -> each.columns().stream())
            .distinct()
            .sorted()
            .toList();
    List<Index> indexes = new ArrayList<>();
    for (int column : atom.columns()) {
      List<Integer> key = List.of(column);
      if (others.stream()
              .anyMatch(other ->
                  other.columns().contains(column) && other.at(column).equals(atom.at(column)))
          && (stats.spreadsEvenly(key) || stats.distinct(key) > largeRows)
          && stats.hubs(key).isEmpty()) {
        indexes.add(IndexCatalogue.hashed(stats, columns, key, key));
      }
    }
    return indexes;
  }

  /**
   * Empty unless more of the atom is bound than the index's key, and its groups are large enough.
   */
  static Optional<PartialPlan> seek(
      PartialPlan before,
      Goal goal,
      Atom atom,
      Index index,
      int partitions,
      PlannerThresholds thresholds) {
    RelationStats stats = index.stats();
    List<Integer> key = index.key();
    List<Integer> bound = atom.only(before::isBound).columns();
    List<Integer> beyond = Lists.without(bound, key);
    if (key.isEmpty()
        || !bound.containsAll(key)
        || beyond.isEmpty()
        || (goal instanceof Goal.Absent && beyond.size() > 1)
        || !index.columns().containsAll(atom.columns())
        || !(index.table().route() instanceof Route.Hashed)
        || !stats.hubs(key).isEmpty()) {
      return Optional.empty();
    }
    int column =
        beyond.stream()
            .max(Comparator.comparingDouble(each -> stats.distinct(List.of(each))))
            .orElseThrow();
    boolean halves =
        goal instanceof Goal.Match && Lists.without(index.columns(), key).getFirst() == column;
    boolean suitsSmallGroups = halves || before.comesInRunsOf(atom.at(key));
    double fewest =
        Math.min(
            (double) thresholds.requiredRatio(FEWEST_ROWS),
            suitsSmallGroups ? FEWEST_ROWS_AT_HAND : FEWEST_ROWS);
    if (index.rows() < fewest * index.keys()) {
      return Optional.empty();
    }
    PartialPlan partial = before.copy();
    partial.routeTo(atom, index, partitions);
    double group = Math.max(index.rows() / index.keys(), stats.typicalGroupSize(key));
    double hashed = partial.estimate().rows() * group;
    double cost =
        HASH * (partial.comesInRunsOf(atom.at(key)) ? Math.min(hashed, index.rows()) : hashed);
    double fanOut =
        goal instanceof Goal.Match
            ? index.rows() / stats.distinct(Lists.plus(key, column))
            : Heuristics.DEFAULT_SELECTIVITY;
    partial.updateEstimate(flow -> flow.addCost(cost).addCostPerRow(HASH).times(fanOut));
    for (int read : Lists.without(atom.columns(), bound)) {
      partial.updateEstimate(flow -> flow.reading(atom.at(read), stats, read));
    }
    partial.seek(goal, atom, index, column);
    return Optional.of(partial);
  }
}
