package org.accrete.verification.faults;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Event.Loaded;
import org.accrete.verification.faults.history.Event.MemoryMeasured;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;
import org.accrete.verification.faults.promises.Promise;
import org.accrete.verification.faults.promises.RecoveryTimes;

/** What a record comes to: how much was tried, and which promises were broken. */
final class Verdict {
  private static final int BREACHES_SHOWN = 8;

  private record Judgement(String promise, List<String> breaches, List<String> excuses) {
    void print(PrintStream out) {
      out.println(
          promise + (breaches.isEmpty() ? ": kept" : ": BROKEN " + breaches.size() + " times"));
      breaches.stream().limit(BREACHES_SHOWN).forEach(breach -> out.println("    " + breach));
      excuses.forEach(excuse -> out.println("    excused: " + excuse));
    }
  }

  private Verdict() {}

  /** Prints it, and returns whether every promise was kept. */
  static boolean print(History history, PrintStream out) {
    List<Judgement> judgements =
        Promise.all().parallelStream()
            .map(promise ->
                new Judgement(
                    promise.name(),
                    promise.breaches(history).toList(),
                    promise.excuses(history).toList()))
            .toList();
    long broken = judgements.stream().filter(each -> !each.breaches().isEmpty()).count();
    out.printf(
        "%s, with %d excuses%n",
        broken == 0
            ? "all %d promises KEPT".formatted(judgements.size())
            : "%d of %d promises BROKEN".formatted(broken, judgements.size()),
        judgements.stream().mapToInt(each -> each.excuses().size()).sum());
    printStatistics(history, out);
    judgements.forEach(judgement -> judgement.print(out));
    return broken == 0;
  }

  private static void printStatistics(History history, PrintStream out) {
    out.println("requests: " + history.all(Exchange.class).count());
    out.println("faults: " + tally(history.faults().stream().map(Fault::what)));
    out.println("loads: " + tally(history.all(Loaded.class).map(Verdict::outcome)));
    out.println("queries: " + tally(history.queries().stream().map(Verdict::outcome)));
    out.println("complete: " + tally(complete(history).map(QueryHistory::kind)));
    out.println(
        "seconds that those took: " + spread(complete(history).mapToDouble(Verdict::seconds)));
    out.println(
        "stages with hubs: "
            + tally(
                history.queries().stream()
                    .flatMap(query -> query.ending().stream())
                    .map(TimedReply::value)
                    .flatMap(Verdict::slices)));
    out.println(
        "complete queries that ran beside another: "
            + complete(history).filter(query -> hadCompany(query, history)).count());
    out.println("readings: " + tally(history.all(Read.class).map(Verdict::outcome)));
    out.println(
        "seconds that a crash added to a query: " + spread(RecoveryTimes.compared(history)));
    out.println(
        "recoveries that followed no fault: "
            + tally(
                history.recoveries().stream()
                    .filter(timed -> history.faults().stream().noneMatch(timed::mayFollow))
                    .map(timed -> timed.recovery().cause())));
    out.println("lost_seconds: " + spread(RecoveryTimes.reported(history)));
    out.println("seconds from a crash to a new answer: " + spread(RecoveryTimes.felt(history)));
    out.println("seconds seen recovering: " + spread(RecoveryTimes.watched(history)));
    out.println(
        "most MiB that a node held, by its --memory: "
            + history
                .all(MemoryMeasured.class)
                .collect(
                    Collectors.toMap(
                        each -> each.allowed() >> 20, each -> each.bytes() >> 20, Math::max)));
  }

  private static Stream<QueryHistory> complete(History history) {
    return history.queries().stream().filter(query -> query.endedAs(QueryState.COMPLETE));
  }

  /** Whether another query was accepted before this one, and seen unended after it was accepted. */
  private static boolean hadCompany(QueryHistory query, History history) {
    TimedReply<QueryStatus> first = query.statuses().getFirst();
    return history.queries().stream()
        .filter(other -> !other.name().equals(query.name()) && !other.statuses().isEmpty())
        .filter(other -> other.statuses().getFirst().answered() < first.sent())
        .flatMap(other -> other.statuses().stream())
        .anyMatch(seen -> seen.sent() > first.answered() && !seen.value().state().ended());
  }

  private static double seconds(QueryHistory query) {
    return query.ending().orElseThrow().value().seconds();
  }

  private static String outcome(Loaded load) {
    return load.acknowledged() ? "acknowledged" : "refused";
  }

  private static String outcome(Read read) {
    return read.complete() ? "complete" : "in progress";
  }

  private static String outcome(QueryHistory query) {
    if (query.ending().isEmpty()) {
      return query.statuses().isEmpty() ? "refused" : "unended";
    }
    QueryStatus status = query.ending().get().value();
    if (status.state() == QueryState.FAILED) {
      return query.asked().expected().failure() == null ? "failed" : "failed as it must";
    }
    String state = status.state().name().toLowerCase(Locale.ROOT);
    return status.recoveries().isEmpty() ? state : state + " after a recovery";
  }

  private static Stream<String> slices(QueryStatus status) {
    return status.stages().stream()
        .filter(stage -> stage.hubs() > 0)
        .map(stage ->
            origin(stage, status.stages()) + (isStruck(stage, status) ? " and recovered" : ""));
  }

  private static String origin(QueryStatus.Stage stage, List<QueryStatus.Stage> stages) {
    int before = stages.indexOf(stage) - 1;
    return before >= 0 && !stages.get(before).sealed() && stages.get(before).hubs() < stage.hubs()
        ? "planned again"
        : "foreseen";
  }

  private static boolean isStruck(QueryStatus.Stage stage, QueryStatus status) {
    return status.recoveries().stream()
        .map(recovery -> recovery.atSeconds() - stage.atSeconds())
        .anyMatch(seconds -> seconds > 0 && seconds < stage.seconds());
  }

  private static String tally(Stream<String> outcomes) {
    Map<String, Integer> counts = new TreeMap<>();
    outcomes.forEach(outcome -> counts.merge(outcome, 1, Integer::sum));
    return counts.values().stream().mapToInt(count -> count).sum() + " " + counts;
  }

  private static String spread(Stream<RecoveryTimes.Cost> costs) {
    return spread(costs.mapToDouble(RecoveryTimes.Cost::seconds));
  }

  private static String spread(DoubleStream times) {
    double[] seconds = times.sorted().toArray();
    int count = seconds.length;
    return count == 0
        ? "none"
        : "median %.1f, nine in ten %.1f, worst %.1f, of %d"
            .formatted(seconds[count / 2], seconds[count * 9 / 10], seconds[count - 1], count);
  }
}
