package org.accrete.client;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Times a load's tasks, so that the last ones can be run twice. A task is overdue once no other
 * waits for its turn, and it has taken twice as long as the mean. Safe for any thread.
 */
final class TaskPace {
  private final LongSupplier clock;
  private int unstarted;
  private long finished;
  private long finishedNanos;

  TaskPace(int tasks, LongSupplier clock) {
    this.clock = clock;
    unstarted = tasks;
  }

  /** Runs so many tasks in one request, which is told how to ask whether it is overdue. */
  <T> T time(int tasks, Function<BooleanSupplier, T> request) {
    long beganNanos = begin(tasks);
    T result = request.apply(() -> isOverdue(tasks, beganNanos));
    end(tasks, beganNanos);
    return result;
  }

  /** How long so many tasks have taken so far. It is zero until one has ended. */
  synchronized Duration usual(int tasks) {
    return Duration.ofNanos(finishedNanos / Math.max(1, finished) * tasks);
  }

  private synchronized long begin(int tasks) {
    unstarted -= tasks;
    return clock.getAsLong();
  }

  private synchronized void end(int tasks, long beganNanos) {
    finished += tasks;
    finishedNanos += clock.getAsLong() - beganNanos;
  }

  private synchronized boolean isOverdue(int tasks, long beganNanos) {
    return unstarted <= 0
        && finished > 0
        && clock.getAsLong() - beganNanos > 2 * finishedNanos / finished * tasks;
  }
}
