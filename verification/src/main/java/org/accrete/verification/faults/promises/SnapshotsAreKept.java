package org.accrete.verification.faults.promises;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.accrete.base.query.QueryState;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Life;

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
    return history.lives().stream()
        .filter(life -> !life.endedAs(QueryState.FAILED) && !life.endedAs(QueryState.CANCELLED))
        .flatMap(life ->
            missed.stream()
                .filter(page -> life.isTargetOf(page, "/outputs/"))
                .filter(page -> page.answered() < history.droppedAt(life.name()))
                .filter(page -> wasDue(life, page))
                .map(page -> life.name() + " lost a snapshot: " + page)
                .limit(1));
  }

  private static boolean wasDue(Life life, Exchange page) {
    List<Read> taken =
        life.snapshots().stream().filter(read -> read.begun() < page.answered()).toList();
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
