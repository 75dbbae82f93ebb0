package org.accrete.runtime.schedule;

import org.accrete.core.env.ClusterSize;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * How a worker's heavy stages behave while a lookup runs beside them. Each hop of a lookup waits
 * for the step in hand, so they take short ones. It also waits for the threads that carry and
 * commit it, so they leave the core to those for part of the time.
 */
public final class LongQueryThrottle {

  private static final int STEP_DIVISOR = 16;
  private static final int MOST_REST_TO_WORK = 3;

  /** Shorter bursts of work than this would be spent mostly on going to sleep. */
  private static final long BURST_NANOS = 300_000;

  /** One slow step, such as a table's doubling, earns no more rest than this. */
  private static final long LONGEST_BURST_NANOS = 10 * BURST_NANOS;

  private final int stepRows;
  private long workedNanos;
  private long restFromNanos;
  private long restForNanos;

  public LongQueryThrottle(RuntimeLimits limits) {
    stepRows = Math.ceilDiv(limits.stepRows(), STEP_DIVISOR);
  }

  /** Among many nodes a hop's time goes on the network, and resting would only waste the core. */
  public static boolean helps(ClusterOrders orders) {
    return ClusterSize.isSmall(orders.members().size());
  }

  public int stepRows() {
    return stepRows;
  }

  /** How much longer heavy stages must rest. */
  public long restNanos(long nowNanos) {
    return restForNanos == 0 ? 0 : Math.max(0, restForNanos - (nowNanos - restFromNanos));
  }

  /**
   * Heavy stages keep about the share that they would have if the light ones used all of theirs.
   */
  public void worked(long fromNanos, long toNanos, int lightStages, int heavyStages) {
    workedNanos += toNanos - fromNanos;
    if (workedNanos >= BURST_NANOS) {
      restFromNanos = toNanos;
      long burstNanos = Math.min(workedNanos, LONGEST_BURST_NANOS);
      restForNanos =
          Math.min(burstNanos * lightStages / heavyStages, burstNanos * MOST_REST_TO_WORK);
      workedNanos = 0;
    }
  }
}
