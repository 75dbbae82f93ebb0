package org.accrete.verification.simulator.promises;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.QueryReport;

/** Promise 4: whatever the faults, a stage that has been seen sealed stays sealed. */
final class QueriesNeverRestart implements Promise {
  private final Map<Long, List<String>> sealedTitles = new HashMap<>();

  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.Reported(QueryReport status)) {
      List<String> sealed =
          status.stages().stream()
              .filter(QueryReport.Stage::sealed)
              .map(QueryReport.Stage::title)
              .toList();
      List<String> before = sealedTitles.getOrDefault(status.id(), List.of());
      require(
          sealed.size() >= before.size() && sealed.subList(0, before.size()).equals(before),
          () -> "query %d had sealed %s, and now %s".formatted(status.id(), before, sealed));
      sealedTitles.put(status.id(), sealed);
    }
  }
}
