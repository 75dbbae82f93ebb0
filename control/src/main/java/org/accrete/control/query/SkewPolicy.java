package org.accrete.control.query;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.plan.Hub;
import org.accrete.runtime.port.StageProgress;

/**
 * Decides when a running stage is given up, to be planned again with its hubs sliced.
 *
 * <p>Doing it all again costs each worker the mean of the work so far. So one key must already have
 * cost its owner more than that: then a hub that stops growing at that very moment has lost no more
 * time by being sliced than it had lost by itself.
 *
 * @param isWatched whether its owner has taken snapshots. Then, as with one worker, it is given up
 *     only for a key that a slice cannot bear
 */
record SkewPolicy(StageProgress progress, int workers, long ageMillis, boolean isWatched) {

  /** While we are at it, keys are sliced from one part in this many of the mean. */
  private static final int LESSER_HUB = 8;

  /** Empty if the stage should go on as it is. */
  List<Hub> worthSlicing(List<Hub> sliced, PlannerThresholds thresholds) {
    List<Hub> fresh =
        progress.hubs().stream().filter(hub -> sliced.stream().noneMatch(hub::isSameKey)).toList();
    Map<Long, Long> workByHash =
        fresh.stream().collect(groupingBy(Hub::hash, summingLong(Hub::work)));
    long mean = progress.usage().work() / workers;
    // A deep stage spends its time waiting for hops, and would wait for them all again. So an older
    // stage is given up only for a hub that is larger in proportion.
    long enough =
        Math.max(mean, thresholds.hubWork() * Math.max(1, ageMillis / ServiceClass.SMALL_MILLIS));
    List<Hub> spreadable = fresh.stream().filter(hub -> hub.rows() > 0).toList();
    if (workers == 1 || isWatched) {
      return spreadable.stream()
          .filter(Hub::isTooSlow)
          .limit(Hub.MOST_IN_QUERY - sliced.size())
          .toList();
    } else if (spreadable.stream()
        .noneMatch(hub -> workByHash.getOrDefault(hub.hash(), 0L) >= enough)) {
      return List.of();
    }
    return spreadable.stream()
        .filter(hub -> workByHash.getOrDefault(hub.hash(), 0L) >= mean / LESSER_HUB)
        .limit(Hub.MOST_IN_QUERY - sliced.size())
        .toList();
  }
}
