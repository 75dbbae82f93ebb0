package org.accrete.verification.simulator.promises;

import java.util.Set;

/** Promise 3: after the faults, a data set holds its acknowledged loads, and nothing of others. */
final class AcknowledgedLoadsSurvive implements Promise {
  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.ReadBack(var acknowledged, var found)) {
      acknowledged.forEach((name, rows) ->
          require(
              rows.equals(found.get(name)),
              () -> name + ": " + RowDiff.between(rows, found.getOrDefault(name, Set.of()))));
    }
  }
}
