package org.accrete.compiler.planner.stage;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Expression.Register;

/**
 * Plans a {@link Goal.Subquery} as steps that never leave their partition. The outer row goes to
 * where the largest relations have its group, and the others are copied to every partition.
 */
record SubqueryPlanner(
    Map<String, RelationStats> relations, IndexCatalogue indexes, int partitions) {
  PartialPlan extend(PartialPlan before, Goal.Subquery subquery) {
    PartialPlan outer = before.copy();
    PartialPlan inner = outer.enter(subquery);
    List<Register> home = home(subquery);
    while (true) {
      Goal next =
          inner.remaining().stream()
              .filter(goal -> goal.needsOrdering() && inner.isReady(goal))
              .max(Comparator.comparingLong(goal -> urgency(goal, inner)))
              .orElse(null);
      if (next == null) {
        outer.leave(subquery, inner);
        return outer;
      } else if (next instanceof Goal.Range range) {
        inner.enumerate(range);
        continue;
      }
      Atom atom = next.tableAtom().orElseThrow();
      List<Integer> key = atom.only(inner::isBound).columns();
      Optional<List<Integer>> route =
          Optional.of(home)
              .filter(_ -> isLarge(next) && !home.isEmpty() && atom.variables().containsAll(home))
              .map(atom::columnsOf);
      Index index =
          asStored(subquery, next, key)
              .orElseGet(() -> indexes.exactly(statsOf(next), atom.columns(), key, route));
      outer.routeTo(atom, index, partitions);
      outer.updateEstimate(
          estimate -> estimate.addCostPerRow(CostEstimate.PROBE * index.rows() / index.keys()));
      if (next instanceof Goal.Match match && !index.key().containsAll(atom.columns())) {
        inner.probe(match, index);
      } else {
        inner.check(next, atom, index);
      }
    }
  }

  /**
   * The relation itself, if the subquery reads no other and knows the key by which it is stored.
   */
  private Optional<Index> asStored(Goal.Subquery subquery, Goal goal, List<Integer> bound) {
    RelationStats stats = statsOf(goal);
    Atom atom = goal.tableAtom().orElseThrow();
    boolean serves =
        goal instanceof Goal.Match
            && isLarge(goal)
            && subquery.relationsRead().count() == 1
            && stats
                .storedKey()
                .filter(atom.only(subquery.group()::contains).columns()::containsAll)
                .filter(key ->
                    stats.distinct(key) * AccessPathEnumerator.MANY_REPEATS
                        >= stats.distinct(bound))
                .isPresent();
    return indexes.available(stats).stream()
        .filter(index ->
            serves
                && index.table().id() == stats.tables().getFirst().id()
                && Set.copyOf(index.columns()).equals(Set.copyOf(atom.columns())))
        .findFirst();
  }

  /** Tests first, and then the atom with the most columns bound. */
  private static long urgency(Goal goal, PartialPlan inner) {
    long bound = goal.variables().stream().filter(inner::isBound).count();
    return bound == goal.variables().size() ? Long.MAX_VALUE : bound;
  }

  /** The variables of the group that the largest relations have in common. */
  private List<Register> home(Goal.Subquery subquery) {
    List<Register> home = List.of();
    List<Goal> largestFirst =
        subquery.body().stream()
            .filter(goal -> goal.relation().isPresent() && isLarge(goal))
            .sorted(Comparator.comparingLong(goal -> -statsOf(goal).rows()))
            .toList();
    for (Goal goal : largestFirst) {
      List<Register> shared =
          (home.isEmpty() ? subquery.group() : home)
              .stream().distinct().filter(goal.variables()::contains).toList();
      home = shared.isEmpty() ? home : shared;
    }
    return home;
  }

  private boolean isLarge(Goal goal) {
    return statsOf(goal).rows() * (double) partitions > indexes.thresholds().broadcastRows();
  }

  private RelationStats statsOf(Goal goal) {
    return Objects.requireNonNull(relations.get(goal.relation().orElseThrow()));
  }
}
