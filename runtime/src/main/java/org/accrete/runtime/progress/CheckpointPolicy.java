package org.accrete.runtime.progress;

import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageOrder;

/**
 * Decides when a stage that is marked {@link StagePlan.Recovery#RECOMPUTE} needs checkpoints after
 * all. Only time depends on this, never an answer. Once checkpoints have begun, they go on.
 *
 * <p>No stage goes without them once it has run for a third of the 60 seconds that a crash may
 * cost. A lost host, or one large group, can leave a single backup with all the work to do again. A
 * stage of one pass, such as an index build, sends its rows again only to the lost partitions, so
 * it bears a few faults while it is young. So does a deep recursion, whose survivors sweep their
 * facts once. Any other stage bears none.
 */
final class CheckpointPolicy {
  /** In generations, as is the next. The state of a younger pass cannot be judged yet. */
  private static final int YOUNG_PASS = 80;

  private static final int YOUNG_STAGE = 200;

  /** Recomputing begins at the start each time, so a run of faults needs checkpoints. */
  private static final int MOST_RECOMPUTATIONS = 2;

  /** If a node's state comes to fewer chunks than this for each generation, saving costs little. */
  private static final int CHEAP_CHUNKS = 2;

  private final RuntimeLimits limits;
  private final boolean isOnePass;
  private final int mostRecomputations;
  private final int nodes;
  private final long startNanos;
  private boolean checkpoints;

  /** For one epoch of a stage that began at {@code startNanos}. */
  CheckpointPolicy(ClusterOrders orders, StagePlan plan, RuntimeLimits limits, long startNanos) {
    this.limits = limits;
    isOnePass = new FragmentedPlan(plan).isOnePass();
    mostRecomputations =
        isOnePass || plan.depth() == StagePlan.Depth.DEEP ? MOST_RECOMPUTATIONS : 0;
    nodes = orders.members().size();
    this.startNanos = startNanos;
  }

  boolean checkpoints() {
    return checkpoints;
  }

  void observe(StageOrder order, long stateBytes, long nowNanos) {
    double age = (double) (nowNanos - startNanos) / limits.generationNanos();
    int recoveries = order.rewinds().size() - 1;
    double chunksPerNode = (double) stateBytes / nodes / limits.checkpointChunkBytes();
    checkpoints |=
        age > YOUNG_STAGE
            || recoveries > mostRecomputations
            || (isOnePass && age > YOUNG_PASS && chunksPerNode < CHEAP_CHUNKS * age);
  }
}
