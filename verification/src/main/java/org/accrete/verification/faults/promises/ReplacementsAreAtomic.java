package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.client.api.DatasetInfo;
import org.accrete.verification.faults.history.Event.Changed;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.TimedReply;

/**
 * Relations are replaced or dropped in one step, and only by a request that succeeded. So every
 * listing shows a data set just as one change left it, and never as it was before one that had been
 * acknowledged.
 */
final class ReplacementsAreAtomic implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<TimedReply<DatasetInfo.Listing>> listings = history.datasets();
    return history
        .all(Changed.class)
        .collect(Collectors.groupingBy(Changed::dataset))
        .entrySet()
        .stream()
        .flatMap(changes -> breaches(changes.getKey(), changes.getValue(), listings));
  }

  private static Stream<String> breaches(
      String dataset, List<Changed> changes, List<TimedReply<DatasetInfo.Listing>> listings) {
    return listings.stream()
        .filter(seen -> possible(changes, seen).noneMatch(shown(seen, dataset)::equals))
        .map(seen -> "%s has %s %s".formatted(dataset, shown(seen, dataset), seen.where()));
  }

  /** The states that may have held at some moment of the request. */
  private static Stream<Map<String, Long>> possible(List<Changed> changes, TimedReply<?> seen) {
    long acknowledged = changes.stream().filter(change -> change.ended() < seen.sent()).count();
    long begun = changes.stream().filter(change -> change.begun() <= seen.answered()).count();
    return IntStream.rangeClosed((int) acknowledged, (int) begun)
        .mapToObj(made -> made == 0 ? Map.of() : changes.get(made - 1).rows());
  }

  private static Map<String, Long> shown(TimedReply<DatasetInfo.Listing> seen, String dataset) {
    return seen.value().datasets().stream()
        .filter(listed -> listed.name().equals(dataset))
        .flatMap(listed -> listed.relations().stream())
        .collect(Collectors.toMap(DatasetInfo.Stored::name, DatasetInfo.Stored::loadedRows));
  }
}
