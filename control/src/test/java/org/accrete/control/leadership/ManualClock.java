package org.accrete.control.leadership;

import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;

/** A scheduler whose clock moves when it is told to, and whose agents run when they are woken. */
public final class ManualClock implements Scheduler {
  /** Runs whenever the code under test reads the time. */
  public Runnable onReading = () -> {};

  private long nanos;

  public void advance(long millis) {
    nanos += millis * 1_000_000;
  }

  public long millis() {
    return nanos / 1_000_000;
  }

  @Override
  public long nanos() {
    onReading.run();
    return nanos;
  }

  @Override
  public Runnable start(String name, Agent agent) {
    return () -> {
      while (agent.step() > 0) {
        /* Until it has nothing to do. */
      }
    };
  }

  @Override
  public void compute(Runnable task) {
    task.run();
  }

  @Override
  public void blocking(Runnable task) {
    task.run();
  }
}
