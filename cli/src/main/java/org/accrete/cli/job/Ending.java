package org.accrete.cli.job;

import org.accrete.cli.terminal.CommandFailure;

/**
 * How a run of a job ends.
 *
 * @param stopAtMillis when the nodes stop. If they stopped one by one, the last would take over the
 *     partitions of the first.
 */
record Ending(Cause cause, int exitCode, String reason, long stopAtMillis) {
  /** Every machine hears of the end within this time, and then all stop at once. */
  private static final long NOTICE_MILLIS = 2_500;

  /** {@code EX_TEMPFAIL}. */
  private static final int OUT_OF_TIME = 75;

  enum Cause {
    /** The script has ended, or cannot be run. */
    SCRIPT,
    TIME_LIMIT,
    PREEMPTION,
    /** Slurm has started the job again, under the same id. */
    SUCCESSOR
  }

  static Ending byScript(int exitCode, String reason) {
    return of(Cause.SCRIPT, exitCode, reason);
  }

  static Ending byTimeLimit() {
    return of(Cause.TIME_LIMIT, OUT_OF_TIME, "The job has stopped before its time limit.");
  }

  static Ending byPreemption() {
    return of(Cause.PREEMPTION, OUT_OF_TIME, "Slurm has given the machines to another job.");
  }

  static Ending bySuccessor() {
    return of(Cause.SUCCESSOR, CommandFailure.FAILED, "The job was requeued.");
  }

  long millisToStop() {
    return Math.clamp(stopAtMillis - System.currentTimeMillis(), 0, NOTICE_MILLIS);
  }

  private static Ending of(Cause cause, int exitCode, String reason) {
    return new Ending(cause, exitCode, reason, System.currentTimeMillis() + NOTICE_MILLIS);
  }
}
