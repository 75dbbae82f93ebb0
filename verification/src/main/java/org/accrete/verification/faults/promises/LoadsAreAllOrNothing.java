package org.accrete.verification.faults.promises;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.cluster.api.Dataset;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Seen;

/** No node ever shows part of a load, a load twice, or a load that was refused. */
final class LoadsAreAllOrNothing implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    Map<String, Appends> loaded = Appends.of(history);
    Map<String, String> breaches = new TreeMap<>();
    for (Seen<Dataset.Listing> seen : history.datasets()) {
      for (Dataset dataset : seen.value().datasets()) {
        Appends appends = loaded.get(dataset.name());
        long rows = Appends.rows(dataset);
        if (appends != null && !appends.couldShow(rows, seen.answered())) {
          breaches.putIfAbsent(
              dataset.name(),
              "%s has %d rows, which no whole loads add up to, %s"
                  .formatted(dataset.name(), rows, seen.where()));
        }
      }
    }
    return breaches.values().stream();
  }
}
