package org.accrete.verification.simulator.flaws;

import java.util.function.LongFunction;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.drills.Drill;

/** The check that must notice a {@link Flaw}. */
sealed interface Catcher {
  /** One of a series of simulations must fail. */
  record Simulated(LongFunction<Scenario> nth) implements Catcher {}

  /** A simulation that the flaw may also hang or crash, and which so needs a process of its own. */
  record Apart(Scenario scenario) implements Catcher {}

  /** A test of the flawed module must fail. It takes no arguments and needs no set-up method. */
  record UnitTest(String type, String method) implements Catcher {}

  /** One of the runtime's transcripts must print something else. */
  record Transcript(String name) implements Catcher {}

  static Catcher drill(String name) {
    return seeds(Drill.named(name)::seeded);
  }

  static Catcher seeds(LongFunction<Scenario> nth) {
    return new Simulated(nth);
  }

  static Catcher transcript(String name) {
    return new Transcript(name);
  }

  static Catcher test(String type, String method) {
    return new UnitTest(type, method);
  }
}
