package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.cluster.api.Dataset;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Seen;

/**
 * Promise 3: from its acknowledgement until it is dropped, every node lists a load's rows. That
 * they are the right rows is shown by the queries that read them back.
 */
final class AcknowledgedLoadsSurvive implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<Seen<Dataset.Listing>> listings = history.datasets();
    return Appends.of(history).values().stream()
        .flatMap(appends -> breaches(appends, history.droppedAt(appends.dataset()), listings));
  }

  private static Stream<String> breaches(
      Appends appends, long dropped, List<Seen<Dataset.Listing>> listings) {
    return listings.stream()
        .filter(seen -> seen.answered() < dropped)
        .filter(
            seen -> shown(seen.value(), appends.dataset()) < appends.acknowledgedBy(seen.sent()))
        .map(seen -> "%s lacks acknowledged rows %s".formatted(appends.dataset(), seen.where()))
        .limit(1);
  }

  private static long shown(Dataset.Listing listing, String name) {
    return listing.datasets().stream()
        .filter(dataset -> dataset.name().equals(name))
        .mapToLong(Appends::rows)
        .sum();
  }
}
