package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/** Once any node has said how a query ended, every node that is asked says the same. */
final class EndingsAreFinal implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.queries().stream()
        .flatMap(query -> query.ending().stream().flatMap(ending -> breaches(query, ending)));
  }

  private static Stream<String> breaches(QueryHistory query, TimedReply<QueryStatus> ending) {
    QueryState ended = ending.value().state();
    return query.statuses().stream()
        .filter(seen -> seen.value().state() != ended)
        .filter(seen -> seen.value().state().ended() || seen.sent() > ending.answered())
        .map(seen ->
            "%s was %s %s, and then %s %s"
                .formatted(query.name(), ended, ending.where(), seen.value().state(), seen.where()))
        .limit(1);
  }
}
