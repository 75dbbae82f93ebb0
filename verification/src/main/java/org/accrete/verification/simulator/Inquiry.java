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
import org.accrete.base.columns.Symbols;
import org.accrete.base.query.QueryState;
import org.accrete.base.table.Part;
import org.accrete.base.table.TableFile;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.api.Service;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.reference.Blocks;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.Timeline;
import org.jspecify.annotations.Nullable;

/** Follows one submitted query: watches it, takes snapshots, perhaps cancels it, and fetches it. */
final class Inquiry {
  private final Timeline timeline;
  private final Client client;
  private final Witness witness;
  private final Dice dice;
  private final long id;
  private QueryStatus last;
  private @Nullable Shown earliest;

  private record Shown(Answer answer, long askedAt, long answeredAt) {}

  Inquiry(Timeline timeline, Client client, Witness witness, Dice dice, QueryStatus submitted) {
    this.timeline = timeline;
    this.client = client;
    this.witness = witness;
    this.dice = dice;
    this.id = submitted.id();
    this.last = submitted;
  }

  /** Says how the query ended. */
  CompletableFuture<QueryState> pursue(Caller caller) {
    witness.beginQuery();
    List<CompletableFuture<?>> doings = new ArrayList<>();
    for (int watchers = dice.oneOf(0, 0, 1, 1, 2); watchers > 0; watchers--) {
      doings.add(takeSnapshots(dice.magnitude(20 * MILLISECOND, SECOND), 8));
    }
    if (dice.chance(0.06)) {
      doings.add(
          client.sleep(dice.magnitude(MILLISECOND, SECOND)).thenCompose(_ -> cancel(caller)));
    }
    doings.add(awaitEnd().whenComplete((_, _) -> witness.endQuery()).thenCompose(_ -> conclude()));
    return CompletableFuture.allOf(doings.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> readAgain())
        .thenApply(_ -> last.state());
  }

  /** Only waits for the end, and fetches the result. */
  CompletableFuture<QueryStatus> follow() {
    return awaitEnd().thenCompose(_ -> conclude()).thenApply(_ -> last);
  }

  /** Fetches the result, if there is one. */
  CompletableFuture<Void> fetchResult() {
    return last.state() != QueryState.COMPLETE
        ? completedFuture(null)
        : fetch("the result of query " + id, service -> service.result(id));
  }

  /** Every row of an answer, by relation. */
  static CompletableFuture<Map<String, List<List<Value>>>> read(Client client, Answer answer) {
    Map<String, List<List<Value>>> rows = new LinkedHashMap<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (Answer.Relation relation : answer.relations()) {
      List<List<Value>> found = new ArrayList<>();
      rows.put(relation.heading().relation(), found);
      for (Part part : relation.parts()) {
        reads.add(
            client
                .call("a part of query " + answer.query(), service -> read(service, part))
                .thenAccept(found::addAll));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> rows);
  }

  private static CompletableFuture<List<List<Value>>> read(Service service, Part part) {
    return service
        .read(part)
        .thenApply(borrowed -> {
          try (borrowed) {
            TableFile file = TableFile.open(borrowed.bytes(), new Symbols());
            return Blocks.rows(file.read(0, file.rows()));
          }
        });
  }

  private CompletableFuture<QueryStatus> awaitEnd() {
    return client.poll(
        "the end of query " + id,
        service -> service.await(id, Duration.ofSeconds(1)),
        status -> {
          if (status.state() != last.state() || !status.reason().equals(last.reason())) {
            timeline.tell("query %d is %s %s".formatted(id, status.state(), status.reason()));
          }
          last = status;
          witness.see(new Observation.Reported(status));
          return status.state().ended();
        });
  }

  private CompletableFuture<Void> conclude() {
    witness.count("queries " + last.state().name().toLowerCase(Locale.ROOT), 1);
    witness.count("recoveries", last.recoveries().size());
    witness.count("stages", last.stages().size());
    countKinds(last.stages());
    return fetchResult();
  }

  private void count(String kind, QueryStatus.Stage stage) {
    witness.count(kind, 1);
    witness.count(
        "recoveries in " + kind,
        last.recoveries().stream()
            .map(recovery -> recovery.atSeconds() - stage.atSeconds())
            .filter(seconds -> seconds > 0 && seconds < stage.seconds())
            .count());
  }

  private void countKinds(List<QueryStatus.Stage> stages) {
    for (int at = 0; at < stages.size(); at++) {
      QueryStatus.Stage stage = stages.get(at);
      if (stage.hubs() > 0) {
        boolean late =
            at > 0 && !stages.get(at - 1).sealed() && stages.get(at - 1).hubs() < stage.hubs();
        String kind = late ? "stages planned again for a hub" : "stages planned with hubs";
        count(kind, stage);
      } else if (stage.title().contains(".members")) {
        count("stages that unite links", stage);
      }
    }
  }

  private CompletableFuture<?> cancel(Caller caller) {
    witness.see(new Observation.Cancelling(id));
    return client.call("the cancelling of query " + id, service -> service.cancel(caller, id));
  }

  /** A snapshot may be refused; only those that are shown are judged. */
  private CompletableFuture<Void> takeSnapshots(long interval, int count) {
    if (count == 0 || last.state().ended()) {
      return completedFuture(null);
    }
    return client
        .sleep(interval)
        .thenCompose(_ -> fetch("a snapshot of query " + id, service -> service.snapshot(id)))
        .handle((_, failure) -> failure != null)
        .thenAccept(refused -> witness.count("snapshots refused", refused ? 1 : 0))
        .thenCompose(_ -> takeSnapshots(interval, count - 1));
  }

  /** Only a later snapshot shows how many have been taken, since requests are repeated. */
  private CompletableFuture<Void> noteVanishing(Answer gone, long askedAt) {
    long ageNanos = timeline.now() - askedAt;
    return gone.complete()
        ? completedFuture(null)
        : client
            .call("a snapshot of query " + id, service -> service.snapshot(id))
            .thenAccept(later ->
                witness.see(
                    new Observation.Vanished(
                        gone, ageNanos, later.sequence() - 1 - gone.sequence())));
  }

  private CompletableFuture<Void> fetch(
      String name, Function<Service, CompletableFuture<Answer>> request) {
    long askedAt = timeline.now();
    return client
        .call(name, request)
        .thenCompose(answer -> readOut(name, new Shown(answer, askedAt, timeline.now())));
  }

  /** The earliest snapshot with rows must have outlived the faults since. */
  private CompletableFuture<Void> readAgain() {
    return earliest == null
        ? completedFuture(null)
        : readOut("an old snapshot of query " + id, earliest).exceptionally(_ -> null);
  }

  private CompletableFuture<Void> readOut(String name, Shown shown) {
    Answer answer = shown.answer();
    return read(client, answer)
        .exceptionallyCompose(failure ->
            noteVanishing(answer, shown.askedAt())
                .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
        .thenAccept(rows -> {
          int count = rows.values().stream().mapToInt(List::size).sum();
          timeline.tell("%s: sequence %d, %d rows".formatted(name, answer.sequence(), count));
          boolean partial = !answer.complete() && count > 0;
          witness.count("partial snapshots with rows", partial ? 1 : 0);
          earliest = partial && earliest == null ? shown : earliest;
          witness.see(new Observation.Fetched(answer, rows, shown.askedAt(), shown.answeredAt()));
        });
  }
}
