package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/** Promise 4: a query resumes, so a stage that has been seen sealed stays sealed. */
final class QueriesNeverRestart implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.queries().stream().flatMap(QueriesNeverRestart::breaches);
  }

  private static Stream<String> breaches(QueryHistory query) {
    List<TimedReply<QueryStatus>> detailed =
        query.statuses().stream().filter(seen -> !isListing(seen.exchange())).toList();
    TimedReply<QueryStatus> furthest = null;
    for (TimedReply<QueryStatus> seen : detailed) {
      if (furthest == null || sealed(seen) > sealed(furthest)) {
        furthest = seen;
      } else if (sealed(seen) < sealed(furthest) && seen.sent() > furthest.answered()) {
        return Stream.of(
            "%s went from %d sealed stages back to %d %s"
                .formatted(query.name(), sealed(furthest), sealed(seen), seen.where()));
      }
    }
    return Stream.empty();
  }

  /** A listing leaves the stages out. */
  private static boolean isListing(Exchange exchange) {
    return exchange.method().equals("GET") && exchange.target().equals("queries");
  }

  private static long sealed(TimedReply<QueryStatus> seen) {
    return seen.value().stages().stream().filter(QueryStatus.Stage::sealed).count();
  }
}
