package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in the flood that finds components. */
final class FloodFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "A_FLOOD_STOPS_AT_THE_SEAL",
              drill("FLOOD_SEALS"),
              edit("StagePlan", "store.merge() == Store.Merge.FIRST", "false")),
          new Flaw(
              "A_LOST_PARTITION_USES_ITS_CELLS_NUMBERS_AGAIN",
              drill("FAULTS_IN_FLOODS"),
              edit("PendingCentres", "nextCell = (long) attempt.getAsInt() * keys;", "")),
          new Flaw(
              "A_LOST_CENTRE_IS_NOT_OFFERED_AGAIN",
              drill("FAULTS_IN_FLOODS"),
              edit("PendingCentres", "cursor = 0;", "")),
          new Flaw(
              "WAITING_OFFERS_ARE_NOT_CHECKPOINTED",
              drill("FAULTS_IN_FLOODS"),
              edit("FirstValueStore", "while (offers.size() > 0)", "while (offers.size() < 0)")),
          new Flaw(
              "CENTRES_DO_NOT_WAIT",
              drill("FLOOD_AFTER_A_CRASH"),
              edit("CentreAdmission", "shortfall >= 0", "true")),
          new Flaw(
              "A_HUB_FLOODS_ONLY_ITS_OWN_PARTITION",
              drill("FLOOD_SEALS"),
              edit("FloodStages", "if (links.route() instanceof Route.Sliced)", "if (false)")));

  private FloodFlaws() {}
}
