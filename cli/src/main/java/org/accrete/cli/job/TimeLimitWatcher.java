package org.accrete.cli.job;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Ends the run before the time limit. Every machine watches that, since any may be lost. A limit
 * can be changed, so the machines take turns to ask Slurm, and each asks once more before it stops
 * the job.
 */
final class TimeLimitWatcher implements Runnable {
  private static final Duration TURN = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final JobFolder folder;
  private final int run;
  private final SlurmJob job;
  private final Duration margin;
  private final Duration betweenTurns;
  private long askAtNanos;
  private Optional<Long> stopAtNanos = Optional.empty();

  TimeLimitWatcher(JobFolder folder, int run, JobPlan plan, int node) {
    this.folder = folder;
    this.run = run;
    job = new SlurmJob(plan.job());
    margin = Duration.ofMillis(plan.marginMillis());
    betweenTurns = TURN.multipliedBy(plan.machines().size());
    askAtNanos = System.nanoTime() + TURN.multipliedBy(node).toNanos();
  }

  @Override
  public void run() {
    try {
      while (!(isNear() && endRun())) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      // Nothing is left to do.
    }
  }

  private boolean endRun() {
    try {
      folder.end(run, Ending.byTimeLimit());
      return true;
    } catch (IOException _) {
      return false; // The shared file system may come back.
    }
  }

  private boolean isNear() throws InterruptedException {
    long now = System.nanoTime();
    if (now - askAtNanos >= 0 || seemsNear()) {
      try {
        stopAtNanos = job.timeLeft().map(left -> now + left.minus(margin).toNanos());
      } catch (IOException _) {
        // While Slurm's controller is away, its last answer stands.
      }
      askAtNanos = System.nanoTime() + betweenTurns.toNanos();
    }
    return seemsNear();
  }

  private boolean seemsNear() {
    return stopAtNanos.filter(stopAt -> System.nanoTime() - stopAt >= 0).isPresent();
  }
}
