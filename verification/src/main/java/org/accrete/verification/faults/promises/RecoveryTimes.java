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
import org.accrete.verification.faults.history.TimedRecovery;
import org.accrete.verification.faults.history.TimedReply;

/** What faults cost, measured in four ways. Only {@link #reported} takes the cluster's word. */
public final class RecoveryTimes {
  /**
   * A delay, and what was delayed.
   *
   * @param explainedSeconds how much of it faults other than the first crash can account for
   */
  public record Cost(double seconds, double explainedSeconds, String what) {}

  private RecoveryTimes() {}

  /** How much longer each query that met a crash took than it does without faults. */
  public static Stream<Cost> compared(History history) {
    List<QueryHistory> undisturbed =
        history.queries().stream()
            .filter(query -> query.ending().isPresent() && faultsOf(history, query).isEmpty())
            .toList();
    return history.queries().stream()
        .filter(query -> query.ending().isPresent())
        .flatMap(query -> compared(history, query, undisturbed).stream());
  }

  /** The {@code lost_seconds} of every recovery. */
  public static Stream<Cost> reported(History history) {
    return history.recoveries().stream().map(recovery -> reported(history, recovery));
  }

  /** From each crash until some query that was submitted after it was complete. */
  public static Stream<Cost> felt(History history) {
    return history.faults().stream()
        .filter(fault -> fault.kind() == Fault.Kind.CRASH)
        .map(fault -> felt(history, fault));
  }

  /** Each time for which a query was seen recovering or stalled, and never anything else. */
  public static Stream<Cost> watched(History history) {
    return history.queries().stream().flatMap(query -> watched(history, query));
  }

  private static Optional<Cost> compared(
      History history, QueryHistory query, List<QueryHistory> undisturbed) {
    List<Fault> faults = faultsOf(history, query);
    List<Fault> crashes =
        faults.stream().filter(fault -> fault.kind() == Fault.Kind.CRASH).toList();
    if (crashes.isEmpty()) {
      return Optional.empty();
    }
    long started = query.started();
    long beforeFaults = faults.stream().mapToLong(Fault::begun).min().orElseThrow() - started;
    long needed = Math.max(beforeFaults, faultFreeMillis(query, undisturbed));
    long explained =
        ExplainedTime.byFurtherCrashes(history, crashes)
            + ExplainedTime.byOtherKinds(history, started, ended(query), started);
    return Optional.of(
        new Cost(
            (ended(query) - started - needed) / 1e3,
            explained / 1e3,
            "%s, which is known to need %.1f s without faults"
                .formatted(query.name(), needed / 1e3)));
  }

  /**
   * The longest undisturbed run of the same query, or else of its kind. If there is none, nothing
   * shows that the query needs any time at all.
   */
  private static long faultFreeMillis(QueryHistory query, List<QueryHistory> undisturbed) {
    List<QueryHistory> alike =
        undisturbed.stream().filter(other -> other.kind().equals(query.kind())).toList();
    List<QueryHistory> same =
        alike.stream()
            .filter(other ->
                other.asked().expected().equals(query.asked().expected())
                    && !other.endedAs(QueryState.CANCELLED))
            .toList();
    return (same.isEmpty() ? alike : same)
        .stream().mapToLong(other -> ended(other) - other.started()).max().orElse(0);
  }

  private static List<Fault> faultsOf(History history, QueryHistory query) {
    return history.faultsDuring(query.started(), ended(query));
  }

  private static long ended(QueryHistory query) {
    return query.ending().orElseThrow().answered();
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
        long explained = ExplainedTime.byOtherKinds(history, first.sent(), last, query.started());
        costs.add(
            new Cost(
                (last - first.answered()) / 1e3,
                explained / 1e3,
                query.name() + " " + first.where()));
        first = null;
      }
    }
    return costs.stream();
  }

  private static Cost reported(History history, TimedRecovery timed) {
    long to = timed.latest() + timed.lostMillis();
    return new Cost(
        timed.recovery().lostSeconds(),
        ExplainedTime.byOtherKinds(history, timed.earliest(), to, timed.query().started()) / 1e3,
        timed.query().name() + ": " + timed.recovery().cause());
  }

  private static Cost felt(History history, Fault crash) {
    long end = history.all(Exchange.class).mapToLong(Exchange::answered).max().orElse(0);
    long resumed =
        history.queries().stream()
            .filter(
                query -> query.asked().at() > crash.begun() && query.endedAs(QueryState.COMPLETE))
            .flatMap(query -> query.ending().stream())
            .mapToLong(TimedReply::answered)
            .min()
            .orElse(end);
    long explained = ExplainedTime.byOtherKinds(history, crash.begun(), resumed, crash.begun());
    return new Cost((resumed - crash.begun()) / 1e3, explained / 1e3, crash.line());
  }
}
