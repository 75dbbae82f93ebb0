package org.accrete.verification.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.RowBlocks;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.Timeline;
import org.jspecify.annotations.Nullable;

/** Follows one submitted query: watches it, takes snapshots, perhaps cancels it, and fetches it. */
final class QuerySession {
  private final Timeline timeline;
  private final SimulatedClient client;
  private final PromiseMonitor monitor;
  private final SeededRandom random;
  private final long id;
  private QueryReport last;
  private @Nullable TimedAnswer earliest;

  private record TimedAnswer(QueryResult result, long askedAt, long answeredAt) {}

  QuerySession(
      Timeline timeline,
      SimulatedClient client,
      PromiseMonitor monitor,
      SeededRandom random,
      QueryReport submitted) {
    this.timeline = timeline;
    this.client = client;
    this.monitor = monitor;
    this.random = random;
    this.id = submitted.id();
    this.last = submitted;
  }

  /** Says how the query ended. */
  CompletableFuture<QueryState> runWithSnapshots(Caller caller) {
    monitor.beginQuery();
    List<CompletableFuture<?>> doings = new ArrayList<>();
    for (int watchers = random.oneOf(0, 0, 1, 1, 2); watchers > 0; watchers--) {
      doings.add(takeSnapshots(random.logUniform(20 * MILLISECOND, SECOND), 8));
    }
    if (random.chance(0.06)) {
      doings.add(
          client.sleep(random.logUniform(MILLISECOND, SECOND)).thenCompose(_ -> cancel(caller)));
    }
    doings.add(awaitEnd().whenComplete((_, _) -> monitor.endQuery()).thenCompose(_ -> conclude()));
    return CompletableFuture.allOf(doings.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> readAgain())
        .thenApply(_ -> last.state());
  }

  /** Only waits for the end, and fetches the result. */
  CompletableFuture<QueryReport> follow() {
    return awaitEnd().thenCompose(_ -> conclude()).thenApply(_ -> last);
  }

  CompletableFuture<Void> takeSnapshot() {
    return fetch("a snapshot of query " + id, service -> service.snapshot(id));
  }

  /** Fetches the result, if there is one. */
  CompletableFuture<Void> fetchResult() {
    return last.state() != QueryState.COMPLETE
        ? completedFuture(null)
        : fetch("the result of query " + id, service -> service.result(id));
  }

  /** Every row of an answer, by relation. */
  static CompletableFuture<Map<String, List<List<Value>>>> read(
      SimulatedClient client, QueryResult result) {
    Map<String, List<List<Value>>> rows = new LinkedHashMap<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (QueryResult.Relation relation : result.relations()) {
      List<List<Value>> found = new ArrayList<>();
      rows.put(relation.schema().relation(), found);
      relation
          .slice()
          .ifPresent(slice ->
              reads.add(
                  client
                      .call(
                          "a slice of query " + result.query(),
                          service ->
                              read(
                                  service,
                                  slice.part(),
                                  file ->
                                      slice
                                          .extent()
                                          .decode(
                                              file.read(
                                                  slice.extent().firstRow(),
                                                  slice.extent().rows()))))
                      .thenAccept(found::addAll)));
      CompletableFuture<Void> earlier = completedFuture(null);
      for (Part part : relation.parts()) {
        earlier =
            client
                .call(
                    "a part of query " + result.query(),
                    service -> read(service, part, file -> file.read(0, file.rows())))
                .thenAcceptBoth(earlier, (some, _) -> found.addAll(some));
        reads.add(earlier);
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> rows);
  }

  private static CompletableFuture<List<List<Value>>> read(
      ClusterService service, Part part, Function<TableFile, RowBlock> reading) {
    return service
        .read(part)
        .thenApply(lease -> {
          try (lease) {
            TableFile file = TableFile.open(part, lease.bytes(), new SymbolDictionary());
            return RowBlocks.rows(reading.apply(file));
          } catch (CorruptBlock corrupt) {
            service.suspect(part);
            throw Refusal.unavailable(String.valueOf(corrupt.getMessage()));
          }
        });
  }

  private CompletableFuture<QueryReport> awaitEnd() {
    return client.poll(
        "the end of query " + id,
        service -> service.await(id, Duration.ofSeconds(1)),
        status -> {
          if (status.state() != last.state() || !status.reason().equals(last.reason())) {
            timeline.log("query %d is %s %s".formatted(id, status.state(), status.reason()));
          }
          last = status;
          monitor.observe(new Observation.Reported(status));
          return status.state().ended();
        });
  }

  private CompletableFuture<Void> conclude() {
    monitor.count("queries " + last.state().name().toLowerCase(Locale.ROOT), 1);
    monitor.count("recoveries", last.recoveries().size());
    monitor.count("stages", last.stages().size());
    countKinds(last.stages());
    return fetchResult();
  }

  private void count(String kind, QueryReport.Stage stage) {
    monitor.count(kind, 1);
    monitor.count(
        "recoveries in " + kind,
        last.recoveries().stream()
            .map(recovery -> recovery.atSeconds() - stage.atSeconds())
            .filter(seconds -> seconds > 0 && seconds < stage.seconds())
            .count());
  }

  private void countKinds(List<QueryReport.Stage> stages) {
    for (int at = 0; at < stages.size(); at++) {
      QueryReport.Stage stage = stages.get(at);
      if (stage.title().endsWith(FusedPlan.TITLE_ENDING)) {
        monitor.count("small queries", 1);
      }
      if (stage.hubs() > 0) {
        boolean late =
            at > 0 && !stages.get(at - 1).sealed() && stages.get(at - 1).hubs() < stage.hubs();
        String kind = late ? "stages planned again for a hub" : "stages planned with hubs";
        count(kind, stage);
      }
      if (stage.title().contains(".parents")) {
        count("stages that unite links", stage);
      }
      if (stage.title().contains(".contacts")) {
        count("floods", stage);
        monitor.count("floods of cells", stage.title().contains("reduced.contacts") ? 1 : 0);
      }
    }
  }

  private CompletableFuture<?> cancel(Caller caller) {
    monitor.observe(new Observation.Cancelling(id));
    return client.call("the cancelling of query " + id, service -> service.cancel(caller, id));
  }

  /** A snapshot may be refused; only those that are shown are judged. */
  private CompletableFuture<Void> takeSnapshots(long interval, int count) {
    if (count == 0 || last.state().ended()) {
      return completedFuture(null);
    }
    return client
        .sleep(interval)
        .thenCompose(_ -> takeSnapshot())
        .handle((_, failure) -> failure != null)
        .thenAccept(refused -> monitor.count("snapshots refused", refused ? 1 : 0))
        .thenCompose(_ -> takeSnapshots(interval, count - 1));
  }

  /** Only a later snapshot shows how many have been taken, since requests are repeated. */
  private CompletableFuture<Void> noteVanishing(QueryResult gone, long askedAt) {
    long ageNanos = timeline.now() - askedAt;
    return gone.complete()
        ? completedFuture(null)
        : client
            .call("a snapshot of query " + id, service -> service.snapshot(id))
            .thenAccept(later ->
                monitor.observe(
                    new Observation.SnapshotMissing(
                        gone, ageNanos, later.sequence() - 1 - gone.sequence())));
  }

  private CompletableFuture<Void> fetch(
      String name, Function<ClusterService, CompletableFuture<QueryResult>> request) {
    long askedAt = timeline.now();
    return client
        .call(name, request)
        .thenCompose(result -> readOut(name, new TimedAnswer(result, askedAt, timeline.now())));
  }

  /** The earliest snapshot with rows must have outlived the faults since. */
  private CompletableFuture<Void> readAgain() {
    return earliest == null
        ? completedFuture(null)
        : readOut("an old snapshot of query " + id, earliest).exceptionally(_ -> null);
  }

  private CompletableFuture<Void> readOut(String name, TimedAnswer timedAnswer) {
    QueryResult result = timedAnswer.result();
    return read(client, result)
        .exceptionallyCompose(failure ->
            noteVanishing(result, timedAnswer.askedAt())
                .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
        .thenAccept(rows -> {
          int count = rows.values().stream().mapToInt(List::size).sum();
          timeline.log("%s: sequence %d, %d rows".formatted(name, result.sequence(), count));
          boolean partial = !result.complete() && count > 0;
          monitor.count("partial snapshots with rows", partial ? 1 : 0);
          earliest = partial && earliest == null ? timedAnswer : earliest;
          monitor.observe(
              new Observation.Fetched(
                  result, rows, timedAnswer.askedAt(), timedAnswer.answeredAt()));
        });
  }
}
