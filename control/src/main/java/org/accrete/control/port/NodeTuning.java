package org.accrete.control.port;

import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.routing.RoutingPolicy;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.storage.StorageTuning;

/**
 * Sizes and times that only a simulator, with its tiny inputs, has reason to change.
 *
 * @param smallQueryRows how many stored rows a query may read and still need no stage
 */
public record NodeTuning(
    HeartbeatSettings timings,
    PlannerThresholds planner,
    StorageTuning storage,
    RoutingPolicy routing,
    RuntimeLimits limits,
    int smallQueryRows) {
  public static final NodeTuning DEFAULT =
      new NodeTuning(
          HeartbeatSettings.DEFAULT,
          PlannerThresholds.DEFAULT,
          StorageTuning.DEFAULT,
          RoutingPolicy.DEFAULT,
          RuntimeLimits.standard(),
          1 << 16);

  /** For a cluster that runs every query in stages. */
  public NodeTuning(
      HeartbeatSettings timings,
      PlannerThresholds planner,
      StorageTuning storage,
      RoutingPolicy routing,
      RuntimeLimits limits) {
    this(timings, planner, storage, routing, limits, 0);
  }

  public NodeTuning withSmallQueryRows(int rows) {
    return new NodeTuning(timings, planner, storage, routing, limits, rows);
  }

  /** The same, with the timings of {@link HeartbeatSettings#forCluster}. */
  public NodeTuning forCluster(int nodes, long timeoutNanos) {
    return new NodeTuning(
        timings.forCluster(nodes, timeoutNanos), planner, storage, routing, limits, smallQueryRows);
  }
}
