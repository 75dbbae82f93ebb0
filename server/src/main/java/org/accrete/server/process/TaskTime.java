package org.accrete.server.process;

/** Adds up for how long tasks have been running, those under way included. Safe for any thread. */
final class TaskTime {
  private int running;
  private long totalNanos;
  private long untilNanos = System.nanoTime();

  void run(Runnable task) {
    change(1);
    try {
      task.run();
    } finally {
      change(-1);
    }
  }

  synchronized long nanos() {
    change(0);
    return totalNanos;
  }

  private synchronized void change(int tasks) {
    long nowNanos = System.nanoTime();
    totalNanos += running * (nowNanos - untilNanos);
    untilNanos = nowNanos;
    running += tasks;
  }
}
