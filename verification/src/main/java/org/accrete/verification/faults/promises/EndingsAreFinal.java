package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.base.query.QueryState;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Life;
import org.accrete.verification.faults.history.Seen;

/** Once any node has said how a query ended, every node that is asked says the same. */
final class EndingsAreFinal implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.lives().stream()
        .flatMap(life -> life.ending().stream().flatMap(ending -> breaches(life, ending)));
  }

  private static Stream<String> breaches(Life life, Seen<QueryStatus> ending) {
    QueryState ended = ending.value().state();
    return life.statuses().stream()
        .filter(seen -> seen.value().state() != ended)
        .filter(seen -> seen.value().state().ended() || seen.sent() > ending.answered())
        .map(seen ->
            "%s was %s %s, and then %s %s"
                .formatted(life.name(), ended, ending.where(), seen.value().state(), seen.where()))
        .limit(1);
  }
}
