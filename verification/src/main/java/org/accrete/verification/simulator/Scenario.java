package org.accrete.verification.simulator;

/** Something to simulate, which a seed decides. */
public interface Scenario {
  long seed();

  /** What {@code bin/simulate} must be told to play it again. */
  String arguments();

  ScenarioResult run();

  default String replayCommand() {
    return "bin/simulate " + arguments();
  }
}
