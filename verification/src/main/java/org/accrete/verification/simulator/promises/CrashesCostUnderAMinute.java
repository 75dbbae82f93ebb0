package org.accrete.verification.simulator.promises;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.QueryStatus;
import org.accrete.verification.simulator.promises.Observation.Harm;

/** Promise 4: after one crash a query keeps the stages that it sealed, and loses under a minute. */
final class CrashesCostUnderAMinute implements Promise {
  private static final double MOST_SECONDS = 60;

  private final List<Harm> harms = new ArrayList<>();
  private final Map<Long, List<String>> sealedTitles = new HashMap<>();

  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.Struck(Harm harm)) {
      harms.add(harm);
    } else if (observation instanceof Observation.Reported(QueryStatus status)
        && (harms.isEmpty() || harms.equals(List.of(Harm.CRASH)))) {
      for (QueryStatus.Recovery recovery : status.recoveries()) {
        require(
            recovery.lostSeconds() <= MOST_SECONDS,
            () -> "query %d: %s".formatted(status.id(), recovery));
      }
      List<String> sealed =
          status.stages().stream()
              .filter(QueryStatus.Stage::sealed)
              .map(QueryStatus.Stage::title)
              .toList();
      List<String> before = sealedTitles.getOrDefault(status.id(), List.of());
      require(
          sealed.size() >= before.size() && sealed.subList(0, before.size()).equals(before),
          () -> "query %d had sealed %s, and now %s".formatted(status.id(), before, sealed));
      sealedTitles.put(status.id(), sealed);
    }
  }
}
