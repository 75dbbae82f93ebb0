package org.accrete.verification.simulator.promises;

import java.util.HashMap;
import java.util.Map;
import org.accrete.control.api.QueryReport;
import org.accrete.core.query.QueryState;

/** A query that was seen to end is never seen in another state, whoever leads. */
final class EndingsAreFinal implements Promise {
  private final Map<Long, QueryState> endings = new HashMap<>();

  @Override
  public void check(Observation observation) {
    switch (observation) {
      case Observation.Reported(QueryReport status) -> see(status);
      case Observation.Listed(var queries) -> queries.forEach(this::see);
      default -> {}
    }
  }

  private void see(QueryReport status) {
    QueryState ending = endings.getOrDefault(status.id(), status.state());
    require(
        ending == status.state(),
        () -> "query %d was %s and is now %s".formatted(status.id(), ending, status.state()));
    if (ending.ended()) {
      endings.put(status.id(), ending);
    }
  }
}
