package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.verification.faults.history.Event.Finished;
import org.accrete.verification.faults.history.History;

/** Once the faults have stopped, every query ends and every client gets its work done. */
final class FinishesOnceFaultsStop implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    Stream<String> queries =
        history.queries().stream()
            .filter(query -> !query.statuses().isEmpty() && query.ending().isEmpty())
            .map(query ->
                query.name() + " never ended: " + describe(query.statuses().getLast().value()));
    Stream<String> clients =
        history
            .all(Finished.class)
            .findFirst()
            .map(end -> end.unfinished().stream().map(analyst -> analyst + " did not finish"))
            .orElseGet(() -> Stream.of("the record stops before the end of the run"));
    return Stream.concat(queries, clients);
  }

  private static String describe(QueryStatus status) {
    return "query %s is %s (%s)".formatted(status.id(), status.state(), status.reason());
  }
}
