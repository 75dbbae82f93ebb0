package org.accrete.core.env;

/** The seam to threads and time. */
public interface Scheduler {
  /**
   * Steps the agent until the node stops. Running the returned waker, from any thread, causes at
   * least one more step; it is cheap when the agent is awake.
   */
  Runnable start(String name, Agent agent);

  /**
   * Runs a long computation off the agents' threads, with one more at once than there are workers.
   */
  void compute(Runnable task);

  /** Runs a task that waits for a disk, off the agents' threads. */
  void blocking(Runnable task);

  /** Monotonic time. It means nothing on another node. */
  long nanos();
}
