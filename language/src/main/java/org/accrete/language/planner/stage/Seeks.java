package org.accrete.language.planner.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.language.plan.Route;
import org.accrete.language.planner.Thresholds;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Index;
import org.accrete.language.planner.extent.Indexes;

/**
 * Moves that search within a group. A relation that is joined with itself on one column, and on a
 * second that is computed, needs only one index and no exchange: each group is joined with itself.
 */
final class Seeks {
  /** Hashing one row of a group. */
  private static final double HASH = 0.5;

  /** Smaller groups are as quickly read whole. */
  private static final long FEWEST_ROWS = 8;

  private Seeks() {}

  /** The indexes in which the rows of this atom would lie with their partners in later ones. */
  static List<Index> forSelfJoin(Clause clause, Goal.Match first, Extent extent, long largeRows) {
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
          && (extent.spreadsEvenly(key) || extent.distinct(key) > largeRows)
          && extent.hubs(key).isEmpty()) {
        indexes.add(Indexes.hashed(extent, columns, key, key));
      }
    }
    return indexes;
  }

  /** Empty unless more of the atom is bound than the index's key, and its groups are large. */
  static Optional<Draft> seek(
      Draft before, Goal goal, Atom atom, Index index, int partitions, Thresholds thresholds) {
    Extent extent = index.extent();
    List<Integer> key = index.key();
    List<Integer> bound = atom.only(before::isBound).columns();
    List<Integer> beyond = Lists.without(bound, key);
    if (key.isEmpty()
        || !bound.containsAll(key)
        || beyond.isEmpty()
        || (goal instanceof Goal.Absent && beyond.size() > 1)
        || !index.columns().containsAll(atom.columns())
        || !(index.table().route() instanceof Route.Hashed)
        || index.rows() < thresholds.demand(FEWEST_ROWS) * index.keys()
        || !extent.hubs(key).isEmpty()) {
      return Optional.empty();
    }
    int column =
        beyond.stream()
            .max(Comparator.comparingDouble(each -> extent.distinct(List.of(each))))
            .orElseThrow();
    Draft draft = before.copy();
    draft.goTo(atom, index, partitions);
    double group = Math.max(index.rows() / index.keys(), extent.rowsBesideARow(key));
    double hashed = draft.flow().rows() * group;
    double cost =
        HASH * (draft.comesInRunsOf(atom.at(key)) ? Math.min(hashed, index.rows()) : hashed);
    double fanOut =
        goal instanceof Goal.Match
            ? index.rows() / extent.distinct(Lists.plus(key, column))
            : Flow.PASSING;
    draft.estimate(flow -> flow.spend(cost).spendOnEach(HASH).times(fanOut));
    for (int read : Lists.without(atom.columns(), bound)) {
      draft.estimate(flow -> flow.reading(atom.at(read), extent, read));
    }
    draft.seek(goal, atom, index, column);
    return Optional.of(draft);
  }
}
