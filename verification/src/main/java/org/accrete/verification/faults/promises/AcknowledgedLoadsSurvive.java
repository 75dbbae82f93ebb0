package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.client.api.DatasetInfo;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.TimedReply;

/**
 * Promise 3: from its acknowledgement until it is dropped, every node lists a load's rows. That
 * they are the right rows is shown by the queries that read them back.
 */
final class AcknowledgedLoadsSurvive implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<TimedReply<DatasetInfo.Listing>> listings = history.datasets();
    return DatasetLoads.of(history).values().stream()
        .flatMap(datasetLoads ->
            breaches(datasetLoads, history.droppedAt(datasetLoads.dataset()), listings));
  }

  private static Stream<String> breaches(
      DatasetLoads datasetLoads, long dropped, List<TimedReply<DatasetInfo.Listing>> listings) {
    return listings.stream()
        .filter(seen -> seen.answered() < dropped)
        .filter(seen ->
            shown(seen.value(), datasetLoads.dataset()) < datasetLoads.acknowledgedBy(seen.sent()))
        .map(
            seen -> "%s lacks acknowledged rows %s".formatted(datasetLoads.dataset(), seen.where()))
        .limit(1);
  }

  private static long shown(DatasetInfo.Listing listing, String name) {
    return listing.datasets().stream()
        .filter(dataset -> dataset.name().equals(name))
        .mapToLong(DatasetLoads::rows)
        .sum();
  }
}
