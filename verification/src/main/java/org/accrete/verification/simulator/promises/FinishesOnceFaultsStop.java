package org.accrete.verification.simulator.promises;

import java.util.List;
import org.accrete.verification.simulator.promises.Observation.Harm;

/** When the faults are over, every load, query and fetch ends, unless too much was destroyed. */
final class FinishesOnceFaultsStop implements Promise {
  private boolean excused;

  @Override
  public void check(Observation observation) {
    excused |= observation.equals(new Observation.Struck(Harm.DISASTER));
    if (observation instanceof Observation.Overdue(List<String> waiting)) {
      require(excused, () -> "still waiting for " + waiting);
    }
  }
}
