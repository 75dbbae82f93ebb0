package org.accrete.compiler.planner.stage;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Finds a cheap order for a clause's goals: dynamic programming over which goals are done and where
 * the rows are, keeping only the most promising partial plans at each length so that long rules
 * stay quick.
 */
final class JoinOrder {
  private static final int MOST_PARTIAL_PLANS = 24;

  /**
   * Trying every move from every partial plan is quadratic in the moves, so long rules keep fewer.
   */
  private static final long EFFORT = 1536;

  /** A group of more clauses than this, as a few {@code ;} expand to, shares their effort. */
  private static final int CLAUSES_AT_FULL_EFFORT = 64;

  private JoinOrder() {}

  private record Progress(List<Goal> remaining, Optional<List<Register>> location) {}

  static PartialPlan cheapest(List<PartialPlan> starts, AccessPathEnumerator accessPaths) {
    // Rows whose place is known may be stored where they are.
    Comparator<PartialPlan> cheaper =
        Comparator.<PartialPlan>comparingDouble(partial -> partial.estimate().totalCost())
            .thenComparing(partial -> partial.location().isEmpty());
    TreeMap<Long, Map<Progress, PartialPlan>> byMovesLeft = new TreeMap<>();
    long length = movesLeft(starts.getFirst()) + 1;
    long effort =
        EFFORT * CLAUSES_AT_FULL_EFFORT / Math.max(CLAUSES_AT_FULL_EFFORT, accessPaths.clauses());
    long kept = Math.clamp(effort / (length * length), 1, MOST_PARTIAL_PLANS);
    boolean affordsEveryMove = length * length <= effort;
    List<PartialPlan> made = starts;
    while (true) {
      Cancellation.check();
      for (PartialPlan partial : made) {
        byMovesLeft
            .computeIfAbsent(movesLeft(partial), _ -> new LinkedHashMap<>())
            .merge(
                new Progress(partial.remaining(), partial.location()),
                partial,
                (old, rival) -> cheaper.compare(rival, old) < 0 ? rival : old);
      }
      Map.Entry<Long, Map<Progress, PartialPlan>> furthestBehind = byMovesLeft.pollLastEntry();
      List<PartialPlan> best =
          furthestBehind.getValue().values().stream().sorted(cheaper).limit(kept).toList();
      if (furthestBehind.getKey() == 0) {
        return best.getFirst();
      }
      made =
          best.stream()
              .flatMap(partial -> extensions(partial, accessPaths, affordsEveryMove).stream())
              .toList();
    }
  }

  /** With too little effort for every move, it tries a few goals that join with what it has. */
  private static List<PartialPlan> extensions(
      PartialPlan partial, AccessPathEnumerator accessPaths, boolean affordsEveryMove) {
    if (!affordsEveryMove) {
      List<Goal> joining =
          partial.remaining().stream()
              .filter(goal -> goal.variables().stream().anyMatch(partial::isBound))
              .limit(MOST_PARTIAL_PLANS)
              .toList();
      List<PartialPlan> few = accessPaths.extensionsOf(partial, joining);
      if (!few.isEmpty()) {
        return few;
      }
    }
    return accessPaths.extensionsOf(partial, partial.remaining());
  }

  private static long movesLeft(PartialPlan partial) {
    return partial.remaining().stream().filter(Goal::needsOrdering).count();
  }
}
