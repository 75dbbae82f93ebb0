package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Life;
import org.accrete.verification.faults.history.Seen;

/** Promise 4: a query resumes, so a stage that has been seen sealed stays sealed. */
final class QueriesNeverRestart implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.lives().stream().flatMap(QueriesNeverRestart::breaches);
  }

  private static Stream<String> breaches(Life life) {
    List<Seen<QueryStatus>> detailed =
        life.statuses().stream().filter(seen -> !isListing(seen.exchange())).toList();
    Seen<QueryStatus> furthest = null;
    for (Seen<QueryStatus> seen : detailed) {
      if (furthest == null || sealed(seen) > sealed(furthest)) {
        furthest = seen;
      } else if (sealed(seen) < sealed(furthest) && seen.sent() > furthest.answered()) {
        return Stream.of(
            "%s went from %d sealed stages back to %d %s"
                .formatted(life.name(), sealed(furthest), sealed(seen), seen.where()));
      }
    }
    return Stream.empty();
  }

  /** A listing leaves the stages out. */
  private static boolean isListing(Exchange exchange) {
    return exchange.method().equals("GET") && exchange.target().equals("queries");
  }

  private static long sealed(Seen<QueryStatus> seen) {
    return seen.value().stages().stream().filter(QueryStatus.Stage::sealed).count();
  }
}
