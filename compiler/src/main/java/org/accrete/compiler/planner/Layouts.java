package org.accrete.compiler.planner;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;

/**
 * Chooses how a stored relation lies: as an index of all its columns, by default on the first. The
 * rows of a hub are sliced over all partitions. Where that would still leave the partitions uneven,
 * because the column has few values, the default is the first column that has many.
 *
 * @param all the relation's rows, both those that are stored and those that are to be
 * @param chosen the column that the user named, if any
 */
record Layouts(RelationStats all, Optional<Integer> chosen, PlanningContext context) {
  /** A layout is kept until a key that it does not slice is this many times as large as a hub. */
  private static final int TOLERANCE = 4;

  /** Rows that are fewer than this part of all cannot unbalance the partitions much. */
  private static final double MINOR_SHARE = 0.1;

  /** The route and the key of a table that has all the relation's columns. */
  record Layout(Route route, List<Integer> key) {
    static Layout of(Table table) {
      return new Layout(table.route(), table.key());
    }
  }

  Layout forNewRelation() {
    List<Integer> first = all.types().isEmpty() ? List.of() : List.of(chosen.orElse(0));
    return by(chosen.isPresent() || isEven(first) || isMostlyHubs(first) ? first : evenKey());
  }

  /**
   * A change of layout rewrites the relation. So a default key that gains hubs is given up if it
   * has few values, as a snapshot's number does: each append would bring another.
   */
  Layout forAppendTo(Layout current) {
    List<Long> sliced = current.route() instanceof Route.Sliced route ? route.hubs() : List.of();
    boolean hasItsKey =
        chosen
            .map(column -> current.key().equals(List.of(column)))
            .orElseGet(() ->
                isEven(current.key()) || all.shareOf(current.key(), sliced) > 1 - MINOR_SHARE);
    if (hasItsKey && (isSmall() || sliced.containsAll(all.hubs(current.key(), TOLERANCE)))) {
      return current;
    }
    return by(chosen.map(List::of).orElseGet(this::evenKey));
  }

  private Layout by(List<Integer> key) {
    List<Integer> columns = Lists.upTo(all.types().size());
    Index index =
        IndexCatalogue.sliced(all, columns, key)
            .orElseGet(() -> IndexCatalogue.hashed(all, columns, key, key));
    return Layout.of(index.table());
  }

  private List<Integer> evenKey() {
    return IntStream.range(0, all.types().size())
        .mapToObj(List::of)
        .filter(this::isEven)
        .findFirst()
        .orElse(Lists.upTo(all.types().size()));
  }

  private boolean isEven(List<Integer> key) {
    return isSmall() || key.size() == all.types().size() || all.hasManyValues(key);
  }

  private boolean isMostlyHubs(List<Integer> key) {
    return all.shareOf(key, all.hubs(key)) > 1 - MINOR_SHARE;
  }

  /** Even one partition could hold it. */
  private boolean isSmall() {
    return all.rows() <= context.thresholds().broadcastRows();
  }
}
