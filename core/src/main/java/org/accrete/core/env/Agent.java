package org.accrete.core.env;

/** Single-threaded logic that runs in bounded steps: on a thread of its own, or in a simulator. */
public interface Agent {
  /** Does a bounded amount of work and says how much. After 0 the agent may be left asleep. */
  int step();

  /** Whether others time its answers, so that it should go first when processors are short. */
  default boolean isUrgent() {
    return false;
  }

  /** The longest that the agent may be left asleep when nobody wakes it. */
  default long maxSleepNanos() {
    return 20_000_000;
  }
}
