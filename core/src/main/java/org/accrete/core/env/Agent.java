package org.accrete.core.env;

/** Single-threaded logic that runs in bounded steps: on a thread of its own, or in a simulator. */
public interface Agent {
  /** Does a bounded amount of work and says how much. After 0 the agent may be left asleep. */
  int step();

  /** Whether others time its answers, so that it should go first when processors are short. */
  default boolean isUrgent() {
    return false;
  }

  /** Changes whenever a long step shows that it is not stuck. Safe for any thread. */
  default long signsOfLife() {
    return 0;
  }

  /**
   * Says that the step in hand has been computing for far too long. It is called on another thread,
   * so that the agent can have the work that it is stuck in given up.
   */
  default void onStuck() {}

  /** The longest that the agent may be left asleep when nobody wakes it. */
  default long maxSleepNanos() {
    return 20_000_000;
  }
}
