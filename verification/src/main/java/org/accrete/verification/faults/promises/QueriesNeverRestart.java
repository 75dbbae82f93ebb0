package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/**
 * Promise 4: a query resumes, so a stage that has been seen sealed stays sealed, and is not run
 * again.
 *
 * <p>A status lists every attempt, so a restart shows as a title that is sealed more often than in
 * a fault-free run, or as a recovery that owns up to it. A sealed table has two copies, or can have
 * its lost parts rebuilt. Only a fault that can take two hosts at once excuses its loss.
 */
final class QueriesNeverRestart implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return Stream.concat(
        history.queries().stream().flatMap(QueriesNeverRestart::unsealings),
        restarts(history, query -> !isExcused(history, query)));
  }

  @Override
  public Stream<String> excuses(History history) {
    return restarts(history, query -> isExcused(history, query));
  }

  static boolean isExcused(History history, QueryHistory query) {
    return history.faultsOf(query).stream()
        .anyMatch(fault ->
            fault.kind() == Fault.Kind.OUTAGE
                || (fault.kind() == Fault.Kind.PARTITION && fault.isNoticeable()));
  }

  private static Stream<String> restarts(History history, Predicate<QueryHistory> among) {
    FaultFreeRuns undisturbed = new FaultFreeRuns(history);
    return history.queries().stream()
        .filter(query -> query.ending().isPresent() && among.test(query))
        .flatMap(query ->
            Stream.concat(admissions(query), repeats(query, undisturbed.of(query))).limit(1));
  }

  private static Stream<String> admissions(QueryHistory query) {
    return lastStatus(query).recoveries().stream()
        .map(QueryStatus.Recovery::cause)
        .filter(cause -> cause.contains("both copies"))
        .map(cause -> query.name() + " went back, since " + cause);
  }

  /** Not of indexes, nor of what the other runs found cached: those depend on earlier queries. */
  private static Stream<String> repeats(QueryHistory query, List<QueryHistory> undisturbed) {
    QueryStatus status = lastStatus(query);
    return status.stages().stream()
        .map(QueryStatus.Stage::title)
        .filter(title -> !status.recoveries().isEmpty() && !title.startsWith("index of"))
        .filter(title -> {
          long needed =
              undisturbed.stream().mapToLong(run -> seals(lastStatus(run), title)).max().orElse(0);
          return needed > 0 && seals(status, title) > needed;
        })
        .map(title ->
            "%s sealed \"%s\" more often than without faults".formatted(query.name(), title));
  }

  private static QueryStatus lastStatus(QueryHistory query) {
    return query.statuses().reversed().stream()
        .filter(seen -> !isListing(seen.exchange()) && seen.value().state().ended())
        .findFirst()
        .or(query::ending)
        .orElseThrow()
        .value();
  }

  private static long seals(QueryStatus status, String title) {
    return status.stages().stream()
        .filter(stage -> stage.sealed() && stage.title().equals(title))
        .count();
  }

  private static Stream<String> unsealings(QueryHistory query) {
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
