package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in the compiler. */
final class PlannerFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "TESTED_COUNT_JOINS_AT_EVERY_RISE",
              drill("RISING_COUNT_OF_A_COMPUTED_GROUP"),
              edit("BinaryJoinSplitter", "split(testOnce(clause))", "split(clause)")));

  private PlannerFlaws() {}
}
