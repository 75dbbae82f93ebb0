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
 * <p>A stage of one pass, such as an index build, sends each row once, and a checkpoint would send
 * it again. Without one, a loss has every survivor scan its input again but send only to the lost
 * partitions, whose work is spread over several backups. That is chosen for as long as it is
 * expected to stay well within the 60 seconds that a crash may cost. Any other stage would be done
 * again in full, so it goes without checkpoints only while it is young and has met no fault.
 */
final class CheckpointPolicy {
  /** In generations, as are the next two. The pace of a younger pass cannot be judged yet. */
  private static final int YOUNG_PASS = 80;

  private static final int YOUNG_STAGE = 200;
  private static final int LONGEST_RECOMPUTATION = 400;

  /** Recomputing begins at the start each time, so a run of faults needs checkpoints. */
  private static final int MOST_RECOMPUTATIONS = 2;

  /** If a node's state comes to fewer chunks than this for each generation, saving costs little. */
  private static final int CHEAP_CHUNKS = 2;

  private final RuntimeLimits limits;
  private final boolean isOnePass;
  private final int nodes;

  /** Among how many backups a lost node's partitions are divided. */
  private final int successors;

  private final long startNanos;
  private boolean checkpoints;

  /** For one epoch. */
  CheckpointPolicy(ClusterOrders orders, StagePlan plan, RuntimeLimits limits, long nowNanos) {
    this.limits = limits;
    isOnePass = new FragmentedPlan(plan).isOnePass();
    nodes = orders.members().size();
    successors = Math.clamp(orders.placement().size() / nodes, 1, Math.max(1, nodes - 1));
    startNanos = nowNanos;
  }

  boolean checkpoints() {
    return checkpoints;
  }

  void observe(StageOrder order, WaveReport.Workload workload, long nowNanos) {
    double age = (double) (nowNanos - startNanos) / limits.generationNanos();
    int recoveries = order.rewinds().size() - 1;
    checkpoints |=
        isOnePass
            ? recoveries > MOST_RECOMPUTATIONS || (age > YOUNG_PASS && isWorthSaving(workload, age))
            : recoveries > 0 || age > YOUNG_STAGE;
  }

  private boolean isWorthSaving(WaveReport.Workload workload, double age) {
    ScanProgress pass = workload.pass();
    double firingAgain = (double) pass.firingNanos() / limits.generationNanos();
    double receivingAgain = age / pass.fractionDone() / successors;
    double chunksPerNode = (double) workload.memoryBytes() / nodes / limits.checkpointChunkBytes();
    double atTheEnd = firingAgain + receivingAgain;
    // A pass starts slowly, so a forecast is believed only once half of the allowance is at stake.
    double soFar = atTheEnd * pass.fractionDone();
    return (atTheEnd > LONGEST_RECOMPUTATION && soFar > LONGEST_RECOMPUTATION / 2.0)
        || chunksPerNode < CHEAP_CHUNKS * age;
  }
}
