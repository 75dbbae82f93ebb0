package org.accrete.runtime.progress;

import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.TakeoverCost;

/**
 * Decides when a stage that is marked {@link StagePlan.Recovery#RECOMPUTE} needs checkpoints after
 * all. Only time depends on this, never an answer. Once checkpoints have begun, they go on.
 *
 * <p>They begin shortly before the loss of a host would cost 30 of the 60 seconds that it may. That
 * cost has three parts.
 *
 * <ul>
 *   <li>Tables without copies are made again.
 *   <li>The survivors repeat their work. In a stage of one pass, such as an index build, and in a
 *       deep recursion, which they sweep once, they repeat only the time that the rules took.
 *   <li>The backups do the lost work. They share only as much of it as the average worker has been
 *       busy, since the rest may have gone on one large group.
 * </ul>
 *
 * <p>That is only an estimate, so the time that the unsaved work took is held to the same limit.
 *
 * <p>One pass and a deep recursion bear a few faults without checkpoints. Any other stage bears
 * none.
 */
final class CheckpointPolicy {
  /**
   * What the waves have shown of a stage.
   *
   * @param pending the facts, and the rows of input, that have yet to fire
   * @param busyNanos of all workers together
   * @param shareInRules the fraction of that time that went on rules
   */
  record Progress(long stateBytes, long pending, long busyNanos, double shareInRules) {}

  /** In generations, as are the next two. The state of a younger pass cannot be judged yet. */
  private static final int YOUNG_PASS = 80;

  /** The other half is for noticing the loss, an election, restoring and slower survivors. */
  private static final int MOST_LOST = 300;

  /** For about so long the stage goes on before its first checkpoints are whole. */
  private static final int FIRST_CHECKPOINT = 50;

  /** Recomputing begins at the start each time, so a run of faults needs checkpoints. */
  private static final int MOST_RECOMPUTATIONS = 2;

  /** If a node's state comes to fewer chunks than this for each generation, saving costs little. */
  private static final int CHEAP_CHUNKS = 2;

  private final RuntimeLimits limits;
  private final boolean isOnePass;
  private final boolean sweeps;
  private final int nodes;
  private final long startNanos;
  private TakeoverCost takeover;
  private long mostPending;
  private boolean checkpoints;

  /** For one epoch of a stage that began at {@code startNanos}. */
  CheckpointPolicy(ClusterOrders orders, StagePlan plan, RuntimeLimits limits, long startNanos) {
    this.limits = limits;
    isOnePass = new FragmentedPlan(plan).isOnePass();
    sweeps = plan.depth() == StagePlan.Depth.DEEP && !isOnePass;
    nodes = orders.members().size();
    takeover = orders.takeover();
    this.startNanos = startNanos;
  }

  /**
   * This leader did not see the stage begin, so it may have used up its time without checkpoints.
   */
  void assumeUnknownAge() {
    checkpoints = true;
  }

  void update(TakeoverCost latest) {
    takeover = latest;
  }

  boolean checkpoints() {
    return checkpoints;
  }

  void observe(StageOrder order, Progress progress, long nowNanos) {
    double age = generations(nowNanos - startNanos);
    long recoveries =
        order.rewinds().stream().skip(1).filter(each -> each.point() == Rewind.NOTHING).count();
    double chunksPerNode = (double) progress.stateBytes() / nodes / limits.checkpointChunkBytes();
    mostPending = Math.max(mostPending, progress.pending());

    double exposed = age + Math.min(FIRST_CHECKPOINT, timeLeft(progress, age));
    double cost = exposed * lostPerAge(progress, age);
    checkpoints |=
        generations(takeover.rebuildNanos()) + cost > MOST_LOST
            || exposed > MOST_LOST
            || recoveries > (isOnePass || sweeps ? MOST_RECOMPUTATIONS : 0)
            || (isOnePass && age > YOUNG_PASS && chunksPerNode < CHEAP_CHUNKS * age)
            || (age > YOUNG_PASS && isSureToNeedThem(progress, age));
  }

  /**
   * Waiting would then save nothing. It would only add to the first checkpoint, which may take as
   * long to sort and write as its rows took to come.
   */
  private boolean isSureToNeedThem(Progress progress, double age) {
    double left = timeLeft(progress, age);
    return Double.isFinite(left) && age + left > 2 * MOST_LOST;
  }

  /** What a loss would cost for each unit of the stage's age: at most two. */
  private double lostPerAge(Progress progress, double age) {
    double busy =
        Math.min(1, generations(progress.busyNanos()) / takeover.workers() / Math.max(1, age));
    double ofBackups = busy * takeover.share() + (1 - busy);
    return ofBackups + (isOnePass || sweeps ? progress.shareInRules() : 1);
  }

  /** Only one pass knows its work beforehand. */
  private double timeLeft(Progress progress, double age) {
    long done = mostPending - progress.pending();
    return isOnePass && done > 0
        ? age * (double) progress.pending() / (double) done
        : Double.POSITIVE_INFINITY;
  }

  private double generations(long nanos) {
    return (double) nanos / limits.generationNanos();
  }
}
