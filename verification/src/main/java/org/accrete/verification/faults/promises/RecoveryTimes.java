package org.accrete.verification.faults.promises;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/**
 * What faults cost, in seconds: as the cluster reports it, and as its clients felt it. Times that a
 * fault of another kind has a share in are left out, since no bound is promised for those.
 */
public final class RecoveryTimes {
  private static final Fault.Kind[] UNBOUNDED = {
    Fault.Kind.PARTITION, Fault.Kind.OUTAGE, Fault.Kind.FULL_DISK, Fault.Kind.NUISANCE
  };

  /** A number of seconds, and what they were spent on. */
  public record Cost(double seconds, String what) {}

  private RecoveryTimes() {}

  /** The {@code lost_seconds} of every recovery. */
  public static Stream<Cost> reported(History history) {
    return history.queries().stream().flatMap(query -> reported(history, query));
  }

  /** From each crash until some query that was submitted after it was complete. */
  public static Stream<Cost> felt(History history) {
    return history.faults().stream()
        .filter(fault -> fault.kind() == Fault.Kind.CRASH)
        .flatMap(fault -> felt(history, fault).stream());
  }

  /** Each time for which a query was seen recovering or stalled, and never anything else. */
  public static Stream<Cost> watched(History history) {
    return history.queries().stream().flatMap(query -> watched(history, query));
  }

  private static Stream<Cost> watched(History history, QueryHistory query) {
    List<Cost> costs = new ArrayList<>();
    TimedReply<QueryStatus> first = null;
    long last = 0;
    for (TimedReply<QueryStatus> seen : query.statuses()) {
      QueryState state = seen.value().state();
      if (state == QueryState.RECOVERING || state == QueryState.STALLED) {
        first = first == null ? seen : first;
        last = Math.max(seen.sent(), first.answered());
      } else if (first != null) {
        if (!history.hadFault(first.sent(), last, UNBOUNDED)) {
          costs.add(new Cost((last - first.answered()) / 1e3, query.name() + " " + first.where()));
        }
        first = null;
      }
    }
    return costs.stream();
  }

  private static Stream<Cost> reported(History history, QueryHistory query) {
    return query.ending().stream()
        .flatMap(ending -> ending.value().recoveries().stream())
        .filter(recovery -> isBounded(history, query, recovery))
        .map(recovery -> new Cost(recovery.lostSeconds(), query.name() + ": " + recovery.cause()));
  }

  private static boolean isBounded(
      History history, QueryHistory query, QueryStatus.Recovery recovery) {
    // The submission took effect between the asking and the first status.
    long offset = Math.round(recovery.atSeconds() * 1000);
    long from = query.asked().at() + offset;
    long latest = query.statuses().getFirst().answered() + offset;
    return !history.hadFault(from, latest + Math.round(recovery.lostSeconds() * 1000), UNBOUNDED);
  }

  private static Optional<Cost> felt(History history, Fault crash) {
    long end = history.all(Exchange.class).mapToLong(Exchange::answered).max().orElse(0);
    long resumed =
        history.queries().stream()
            .filter(
                query -> query.asked().at() > crash.begun() && query.endedAs(QueryState.COMPLETE))
            .flatMap(query -> query.ending().stream())
            .mapToLong(TimedReply::answered)
            .min()
            .orElse(end);
    return history.hadFault(crash.begun(), resumed, UNBOUNDED)
        ? Optional.empty()
        : Optional.of(new Cost((resumed - crash.begun()) / 1e3, crash.line()));
  }
}
