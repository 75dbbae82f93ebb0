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
 *
 * <p>A deep recursion may also wait longer, since its cost is known better. At worst one backup
 * does all of the lost node's work again, and the sweep takes as long as the rules have so far.
 * Merging, ordering and waiting for hops are not repeated.
 */
final class CheckpointPolicy {
  /** In generations, as is the next. The state of a younger pass cannot be judged yet. */
  private static final int YOUNG_PASS = 80;

  private static final int YOUNG_STAGE = 200;

  /** What recovery by a sweep may cost at worst. The rest is for noticing the loss. */
  private static final int LONGEST_SWEEP = 450;

  /** Recomputing begins at the start each time, so a run of faults needs checkpoints. */
  private static final int MOST_RECOMPUTATIONS = 2;

  /** If a node's state comes to fewer chunks than this for each generation, saving costs little. */
  private static final int CHEAP_CHUNKS = 2;

  private final RuntimeLimits limits;
  private final boolean isOnePass;
  private final boolean sweeps;
  private final int nodes;
  private final long startNanos;
  private boolean checkpoints;

  /** For one epoch of a stage that began at {@code startNanos}. */
  CheckpointPolicy(ClusterOrders orders, StagePlan plan, RuntimeLimits limits, long startNanos) {
    this.limits = limits;
    isOnePass = new FragmentedPlan(plan).isOnePass();
    sweeps = plan.depth() == StagePlan.Depth.DEEP && !isOnePass;
    nodes = orders.members().size();
    this.startNanos = startNanos;
  }

  /** The stage began under another leader, and may have used up its time without checkpoints. */
  void assumeUnknownAge() {
    checkpoints |= sweeps;
  }

  boolean checkpoints() {
    return checkpoints;
  }

  /** {@code shareInRules} is the fraction of the workers' busy time that went on rules. */
  void observe(StageOrder order, long stateBytes, double shareInRules, long nowNanos) {
    double age = (double) (nowNanos - startNanos) / limits.generationNanos();
    int recoveries = order.rewinds().size() - 1;
    double chunksPerNode = (double) stateBytes / nodes / limits.checkpointChunkBytes();
    checkpoints |=
        age > (sweeps ? LONGEST_SWEEP / (1 + shareInRules) : YOUNG_STAGE)
            || recoveries > (isOnePass || sweeps ? MOST_RECOMPUTATIONS : 0)
            || (isOnePass && age > YOUNG_PASS && chunksPerNode < CHEAP_CHUNKS * age);
  }
}
