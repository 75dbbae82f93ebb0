package org.accrete.verification.simulator.promises;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.control.api.QueryReport;
import org.accrete.core.query.QueryState;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;

/**
 * When the faults are over, every load, query and fetch ends. If too much was destroyed, a query
 * may instead say that it is stalled.
 */
final class FinishesOnceFaultsStop implements Promise {
  private final Map<Long, QueryReport> latest = new TreeMap<>();
  private final List<String> excuses = new ArrayList<>();
  private boolean excused;

  @Override
  public List<String> excuses() {
    return excuses;
  }

  @Override
  public void check(Observation observation) {
    excused |=
        observation instanceof Observation.FaultInjected fault
            && fault.severity() == FaultSeverity.DISASTER;
    if (observation instanceof Observation.Reported(QueryReport status)) {
      latest.put(status.id(), status);
    } else if (observation instanceof Observation.Overdue(List<String> waiting)) {
      require(excused, () -> "still waiting for " + waiting);
      excuses.add("after a disaster, clients still wait for " + waiting);
      for (QueryReport status : latest.values()) {
        require(
            status.state().ended() || status.state() == QueryState.STALLED,
            () ->
                "query %d cannot go on, but is %s: %s"
                    .formatted(status.id(), status.state(), status.reason()));
      }
    }
  }
}
