package org.accrete.verification.simulator.promises;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.QueryReport;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;

/** Promise 4: after one crash a query keeps the stages that it sealed, and loses under a minute. */
final class CrashesCostUnderAMinute implements Promise {
  private static final double MOST_SECONDS = 60;

  private final List<FaultSeverity> severities = new ArrayList<>();
  private final Map<Long, List<String>> sealedTitles = new HashMap<>();

  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.FaultInjected(FaultSeverity severity)) {
      severities.add(severity);
    } else if (observation instanceof Observation.Reported(QueryReport status)
        && (severities.isEmpty() || severities.equals(List.of(FaultSeverity.CRASH)))) {
      for (QueryReport.Recovery recovery : status.recoveries()) {
        require(
            recovery.lostSeconds() <= MOST_SECONDS,
            () -> "query %d: %s".formatted(status.id(), recovery));
      }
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
