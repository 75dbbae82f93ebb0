package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

/** Something to simulate, which a seed decides. */
public interface Scenario {
  /** How long anything may take once the last fault is over. */
  long DEADLINE = 180 * SECOND;

  long seed();

  /** What {@code bin/simulate} must be told to play it again. */
  String arguments();

  ScenarioResult run();

  default String replayCommand() {
    return "bin/simulate " + arguments();
  }
}
