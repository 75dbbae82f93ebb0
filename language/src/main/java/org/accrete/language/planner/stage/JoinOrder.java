package org.accrete.language.planner.stage;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.planner.clause.Goal;

/**
 * Finds a cheap order for a clause's goals: dynamic programming over which goals are done and where
 * the rows are, keeping only the most promising drafts at each length so that long rules stay
 * quick.
 */
final class JoinOrder {
  private static final int MOST_DRAFTS = 24;

  /** Trying every move from every draft is quadratic in the moves, so long rules keep fewer. */
  private static final long EFFORT = 1536;

  private JoinOrder() {}

  private record Progress(List<Goal> remaining, Optional<List<Register>> location) {}

  static Draft cheapest(List<Draft> starts, Moves moves) {
    Comparator<Draft> cheaper = Comparator.comparingDouble(draft -> draft.flow().outlook());
    TreeMap<Long, Map<Progress, Draft>> byMovesLeft = new TreeMap<>();
    long length = movesLeft(starts.getFirst()) + 1;
    long kept = Math.clamp(EFFORT / (length * length), 1, MOST_DRAFTS);
    List<Draft> made = starts;
    while (true) {
      for (Draft draft : made) {
        byMovesLeft
            .computeIfAbsent(movesLeft(draft), _ -> new LinkedHashMap<>())
            .merge(
                new Progress(draft.remaining(), draft.location()),
                draft,
                (old, rival) -> cheaper.compare(rival, old) < 0 ? rival : old);
      }
      Map.Entry<Long, Map<Progress, Draft>> furthestBehind = byMovesLeft.pollLastEntry();
      List<Draft> best =
          furthestBehind.getValue().values().stream().sorted(cheaper).limit(kept).toList();
      if (furthestBehind.getKey() == 0) {
        return best.getFirst();
      }
      made = best.stream().flatMap(draft -> moves.after(draft).stream()).toList();
    }
  }

  private static long movesLeft(Draft draft) {
    return draft.remaining().stream()
        .filter(goal -> goal.relation().isPresent() || goal instanceof Goal.Range)
        .count();
  }
}
