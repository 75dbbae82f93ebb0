package org.accrete.verification.faults.promises;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Event.Loaded;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedRecovery;
import org.accrete.verification.faults.history.TimedReply;

/** What faults cost, measured in five ways. Only {@link #reported} takes the cluster's word. */
public final class RecoveryTimes {
  /**
   * A delay, and what was delayed.
   *
   * @param explainedSeconds how much of it faults other than the first crash can account for
   */
  public record Cost(double seconds, double explainedSeconds, String what) {}

  private record Span(long begun, long ended) {}

  private RecoveryTimes() {}

  /** How much longer each query that met a crash took than it does without faults. */
  public static Stream<Cost> compared(History history) {
    FaultFreeRuns undisturbed = new FaultFreeRuns(history);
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

  /** The time for which each query was queued with nothing to wait for. */
  public static Stream<Cost> queued(History history) {
    return history.queries().stream()
        .filter(query -> query.started() > query.asked().at())
        .map(query -> queued(history, query));
  }

  private static Optional<Cost> compared(
      History history, QueryHistory query, FaultFreeRuns undisturbed) {
    List<Fault> faults = history.faultsOf(query);
    List<Fault> crashes =
        faults.stream().filter(fault -> fault.kind() == Fault.Kind.CRASH).toList();
    if (crashes.isEmpty()) {
      return Optional.empty();
    }
    long started = query.started();
    long beforeFaults = faults.stream().mapToLong(Fault::begun).min().orElseThrow() - started;
    long needed = Math.max(beforeFaults, undisturbed.millisNeededBy(query));
    long explained =
        ExplainedTime.byFurtherCrashes(history, crashes)
            + ExplainedTime.byOtherKinds(history, started, query.ended());
    return Optional.of(
        new Cost(
            (query.ended() - started - needed) / 1e3,
            explained / 1e3,
            "%s, which is known to need %.1f s without faults"
                .formatted(query.name(), needed / 1e3)));
  }

  private static Cost queued(History history, QueryHistory query) {
    long from = query.asked().at();
    long to = query.started();
    long idle = 0;
    long busyUntil = from;
    for (Span busy : workDuring(history, from, to)) {
      idle += Math.max(0, busy.begun() - busyUntil);
      busyUntil = Math.max(busyUntil, Math.min(to, busy.ended()));
    }
    return new Cost(
        (idle + to - busyUntil) / 1e3,
        ExplainedTime.byOtherKinds(history, from, to) / 1e3,
        query.name() + ", which was queued on an idle cluster");
  }

  /** The queries and loads that were under way, in the order in which they began. */
  private static List<Span> workDuring(History history, long from, long to) {
    return Stream.concat(
            history.queries().stream()
                .filter(query -> !query.statuses().isEmpty())
                .map(query -> new Span(query.started(), query.ended())),
            history.all(Loaded.class).map(load -> new Span(load.begun(), load.ended())))
        .filter(span -> span.begun() < to && span.ended() > from)
        .sorted(Comparator.comparingLong(Span::begun))
        .toList();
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
        long explained = ExplainedTime.byOtherKinds(history, first.sent(), last);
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
        ExplainedTime.byOtherKinds(history, timed.earliest(), to) / 1e3,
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
    long explained = ExplainedTime.byOtherKinds(history, crash.begun(), resumed);
    return new Cost((resumed - crash.begun()) / 1e3, explained / 1e3, crash.line());
  }
}
