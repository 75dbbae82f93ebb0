package org.accrete.verification.faults.promises;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;

/** A query's newest 16 snapshots can be read for two minutes, unless it comes to nothing. */
final class SnapshotsAreKept implements Promise {
  private static final Duration KEPT_FOR = Duration.ofMinutes(2);
  private static final int NEWEST_KEPT = 16;
  private static final int NOT_FOUND = 404;

  @Override
  public Stream<String> breaches(History history) {
    List<Exchange> missed =
        history
            .all(Exchange.class)
            .filter(page -> page.status() == NOT_FOUND && page.target().contains("&snapshot="))
            .toList();
    return history.queries().stream()
        .filter(query -> !query.endedAs(QueryState.FAILED) && !query.endedAs(QueryState.CANCELLED))
        .flatMap(query ->
            missed.stream()
                .filter(page -> query.isTargetOf(page, "/outputs/"))
                .filter(page -> page.answered() < history.droppedAt(query.name()))
                .filter(page -> wasDue(query, page))
                .map(page -> query.name() + " lost a snapshot: " + page)
                .limit(1));
  }

  private static boolean wasDue(QueryHistory query, Exchange page) {
    List<Read> taken =
        query.snapshots().stream().filter(read -> read.begun() < page.answered()).toList();
    return taken.stream()
        .filter(read -> page.target().endsWith("&snapshot=" + read.snapshot()))
        .findFirst()
        .filter(read -> page.answered() - read.begun() < KEPT_FOR.toMillis())
        .filter(read -> sequence(taken.getLast()) - sequence(read) < NEWEST_KEPT)
        .isPresent();
  }

  private static long sequence(Read snapshot) {
    return Objects.requireNonNull(snapshot.snapshot());
  }
}
