package org.accrete.runtime.worker;

import org.accrete.core.env.Scheduler;

/**
 * Estimates how long one worker would take to repeat its firing if it had next to nothing to send.
 *
 * <p>The time from one step to the next counts in proportion to the step's work, waits for the disk
 * included. Time in which other threads had the processor is taken off, since those are mostly
 * carrying the rows; but never more than half, in case they are not.
 */
final class FiringTimer {
  /** Asking the system about a thread is too slow for a lookup. */
  private static final long ASK_AFTER_NANOS = 1_000_000_000L;

  private final Scheduler scheduler;
  private long lastStepNanos;
  private boolean lastStepWorked;
  private double firingFraction;
  private long firingNanos;
  private long busyNanos;
  private long busyWhenFirstAsked;
  private long preemptedWhenFirstAsked;

  FiringTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void beginStep() {
    long nowNanos = scheduler.nanos();
    long stepNanos = lastStepWorked ? nowNanos - lastStepNanos : 0;
    busyNanos += stepNanos;
    firingNanos += (long) (firingFraction * stepNanos);
    lastStepNanos = nowNanos;
  }

  void endStep(int firingWork, int allWork) {
    lastStepWorked = allWork > 0;
    firingFraction = firingWork / (allWork + 1.0);
  }

  /** Only on the worker's own thread. */
  long nanos() {
    if (busyNanos < ASK_AFTER_NANOS) {
      return firingNanos;
    } else if (busyWhenFirstAsked == 0) {
      busyWhenFirstAsked = busyNanos;
      preemptedWhenFirstAsked = scheduler.preemptedNanos();
    }
    double preempted = (double) (scheduler.preemptedNanos() - preemptedWhenFirstAsked);
    return (long)
        (firingNanos * Math.clamp(1 - preempted / (busyNanos - busyWhenFirstAsked + 1.0), 0.5, 1));
  }
}
