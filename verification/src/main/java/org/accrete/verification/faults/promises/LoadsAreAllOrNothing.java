package org.accrete.verification.faults.promises;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.client.api.DatasetInfo;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.TimedReply;

/** No node ever shows part of a load, a load twice, or a load that was refused. */
final class LoadsAreAllOrNothing implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    Map<String, DatasetLoads> loaded = DatasetLoads.of(history);
    Map<String, String> breaches = new TreeMap<>();
    for (TimedReply<DatasetInfo.Listing> seen : history.datasets()) {
      for (DatasetInfo dataset : seen.value().datasets()) {
        DatasetLoads datasetLoads = loaded.get(dataset.name());
        long rows = DatasetLoads.rows(dataset);
        if (datasetLoads != null && !datasetLoads.couldShow(rows, seen.answered())) {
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
