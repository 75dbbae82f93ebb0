package org.accrete.runtime.schedule;

import org.accrete.core.env.ClusterSize;
import org.accrete.runtime.exchange.Departures;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * Decides when one worker sends the rows that it has buffered for one stage. Only time depends on
 * this, since waves count held rows as in transit, and none is held for long.
 *
 * <p>A flush is a packet to every node. If a worker flushed whenever it ran out of work, each
 * packet would lead to several smaller ones, until the processors did little else. So a node holds
 * its rows until they are half of its share of all that <em>circulate</em>: those that are in
 * transit or due to fire anywhere, as the last wave counted them. The other half keeps the cluster
 * busy. A wide frontier thus takes a few flushes for each step of the recursion, and a thin one is
 * never held back. When rows pile up at a slow node, the others take longer to gather their share,
 * so it gets fewer and larger frames.
 */
public final class FlushPolicy {
  /** A busy worker flushes after this many steps, so that a thin channel is not kept waiting. */
  private static final int STEPS_PER_FLUSH = 16;

  private static final double SHARE_HELD = 0.5;

  /** The longest wait is this fraction of the shortest generation, for each member. */
  private static final int WAITS_PER_GENERATION = 50;

  private static final int MOST_MEMBERS_WAITED_FOR = 200;

  /** No wait is more than this fraction of the evaluation's age, so a wrong one costs little. */
  private static final int AGE_PER_WAIT = 16;

  private final Departures departures;
  private final int worker;
  private final long budgetPerFlush;
  private final long leastWaitNanos;
  private final long longestWaitNanos;
  private final double share;
  private final long startNanos;
  private long budgetSinceFlush;
  private long wantedRows;
  private boolean holds;

  private long deadlineNanos;

  /** The worker's node has this {@code share} of all partitions. */
  public FlushPolicy(
      Departures departures,
      int worker,
      RuntimeLimits limits,
      int members,
      double share,
      long nowNanos) {
    this.departures = departures;
    this.worker = worker;
    this.share = share;
    startNanos = nowNanos;
    // With relays, a flush takes few links.
    int steps = STEPS_PER_FLUSH * (ClusterSize.hasManyDirectLinks(members) ? members / 2 : 1);
    budgetPerFlush = (long) steps * limits.stepRows();
    leastWaitNanos = limits.generationNanos() / WAITS_PER_GENERATION;
    longestWaitNanos = leastWaitNanos * Math.min(members, MOST_MEMBERS_WAITED_FOR);
  }

  /**
   * Whether to flush now that a wave has said how many rows circulate. If it also bounds the ranks
   * that may fire, the rows that are held may be what everybody is waiting for.
   */
  public boolean isDueAtWave(
      long circulatingRows, boolean boundsRanks, long bufferedRows, long nowNanos) {
    wantedRows = (long) (SHARE_HELD * share * (double) circulatingRows);
    return decide(true, boundsRanks ? 0 : wantedRows, bufferedRows, nowNanos);
  }

  /** How many rows the node gathers for a departure, by the last wave. */
  public long wantedRows() {
    return wantedRows;
  }

  /** Whether to flush now, after a step that had this budget. */
  public boolean isDue(int budgetRows, boolean idle, long bufferedRows, long nowNanos) {
    budgetSinceFlush += budgetRows;
    return decide(idle || budgetSinceFlush >= budgetPerFlush, wantedRows, bufferedRows, nowNanos);
  }

  /** The wait begins when the rows would first have left, had they been enough. */
  private boolean decide(boolean isOccasion, long enoughRows, long bufferedRows, long nowNanos) {
    departures.hold(worker, bufferedRows);
    if (isOccasion && bufferedRows > 0 && !holds) {
      holds = true;
      long ofAge = (nowNanos - startNanos) / AGE_PER_WAIT;
      deadlineNanos = nowNanos + Math.clamp(ofAge, leastWaitNanos, longestWaitNanos);
    }
    if (holds
        && (nowNanos - deadlineNanos >= 0 || (isOccasion && departures.heldRows() >= enoughRows))) {
      departures.call(worker);
    }
    boolean due = departures.awaits(worker) || (isOccasion && !holds);
    holds &= !due;
    budgetSinceFlush = due ? 0 : budgetSinceFlush;
    return due;
  }

  /** How soon the worker must step again, so that the rows that it holds leave in time. */
  public long nanosToFlush(long nowNanos) {
    return holds ? Math.max(1, deadlineNanos - nowNanos) : Long.MAX_VALUE;
  }
}
