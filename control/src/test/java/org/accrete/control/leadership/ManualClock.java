package org.accrete.control.leadership;

import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;

/** A scheduler that is only a clock, which moves when it is told to. */
public final class ManualClock implements Scheduler {
  private long nanos;

  public void advance(long millis) {
    nanos += millis * 1_000_000;
  }

  public long millis() {
    return nanos / 1_000_000;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public Runnable start(String name, Agent agent) {
    throw new UnsupportedOperationException("only a clock");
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
