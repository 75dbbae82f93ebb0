package org.accrete.control.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;

/**
 * Notices a query that makes no progress between stages: it seals the same table again and again,
 * with no new table and no loss in between. No plan should do that, so this is a last resort.
 */
final class RepeatedStages {
  /** A table that was dropped or evicted may rightly be derived again, but not this often. */
  private static final int MOST_REPEATS = 5;

  private final Set<String> everSealed = new HashSet<>();

  /** By name, since the query last sealed a new table. */
  private final Map<String, Integer> repeats = new HashMap<>();

  void sealed(StagePlan plan) {
    List<String> names = names(plan);
    if (everSealed.addAll(names)) {
      repeats.clear();
    } else {
      names.forEach(name -> repeats.merge(name, 1, Integer::sum));
    }
  }

  /** The query has lost tables through no fault of its plan. */
  void excuse() {
    repeats.clear();
  }

  boolean isGoingInCircles(StagePlan next) {
    return !repeats.isEmpty()
        && names(next).stream().anyMatch(name -> repeats.getOrDefault(name, 0) >= MOST_REPEATS);
  }

  private static List<String> names(StagePlan plan) {
    return plan.stores().stream().flatMap(store -> store.seal().stream()).map(Seal::name).toList();
  }
}
