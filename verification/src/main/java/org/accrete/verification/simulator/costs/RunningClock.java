package org.accrete.verification.simulator.costs;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.Arrays;
import java.util.function.DoubleSupplier;

/**
 * For how long a virtual machine has been let run. Its host runs it at the start of each period,
 * for the share that is its speed in that second, so a slow machine also answers late.
 */
final class RunningClock {
  /** Fitted to the times of rounds through the grid. */
  private static final long PERIOD = 100 * MILLISECOND;

  private static final long PERIODS_PER_SECOND = SECOND / PERIOD;

  private final DoubleSupplier speeds;
  private final long phase;

  /** The running time before each second, as far as speeds have been drawn. */
  private long[] before = {0};

  private int drawn;

  /** {@code phase} is any number. It keeps the machines from stalling in step. */
  RunningClock(DoubleSupplier speeds, long phase) {
    this.speeds = speeds;
    this.phase = Math.floorMod(phase, PERIOD);
  }

  long ranAt(long nanos) {
    int second = (int) ((nanos + phase) / SECOND);
    long within = (nanos + phase) % SECOND;
    long slice = slice(second);
    return before[second] + within / PERIOD * slice + Math.min(slice, within % PERIOD);
  }

  /** The first time at which it has run for so long. That is no earlier than {@code fromNanos}. */
  long whenRan(long ranNanos, long fromNanos) {
    int second = (int) ((fromNanos + phase) / SECOND);
    while (slice(second) * PERIODS_PER_SECOND + before[second] < ranNanos) {
      second++;
    }
    long left = ranNanos - before[second];
    long periods = Math.max(0, left - 1) / slice(second);
    return Math.max(fromNanos, second * SECOND + periods * (PERIOD - slice(second)) + left - phase);
  }

  private long slice(int second) {
    for (; drawn <= second; drawn++) {
      before = drawn + 1 < before.length ? before : Arrays.copyOf(before, 2 * before.length);
      before[drawn + 1] =
          before[drawn] + PERIODS_PER_SECOND * (long) (speeds.getAsDouble() * PERIOD);
    }
    return (before[second + 1] - before[second]) / PERIODS_PER_SECOND;
  }
}
