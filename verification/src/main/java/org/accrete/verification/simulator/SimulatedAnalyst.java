package org.accrete.verification.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.RowBlocks;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.Timeline;

/** One user, who loads one example's input and then runs its program, perhaps several times. */
final class SimulatedAnalyst {
  private static final int MOST_ROUNDS = 3;

  private final Timeline timeline;
  private final SimulatedClient client;
  private final PromiseMonitor monitor;
  private final SeededRandom random;
  private final Caller caller;
  private final Example example;
  private final DatasetLoader loader;
  private final Map<String, List<byte[]>> supplied = new TreeMap<>();
  private final List<QuerySession> sessions = new ArrayList<>();

  SimulatedAnalyst(
      String name,
      Example example,
      Timeline timeline,
      SimulatedClient client,
      PromiseMonitor monitor,
      SeededRandom random) {
    this.timeline = timeline;
    this.client = client;
    this.monitor = monitor;
    this.random = random;
    this.caller = new Caller(name, false);
    this.example = example;
    this.loader = new DatasetLoader(client, random, caller, name, () -> random.between(1, 6));
  }

  /**
   * @param more whether faults are still to come, and need a query to fall on
   */
  CompletableFuture<Void> work(BooleanSupplier more) {
    Map<Relation, List<List<Value>>> stored = new LinkedHashMap<>();
    for (Relation input : example.program().inputs()) {
      List<List<Value>> rows = example.inputs().getOrDefault(input.name(), List.of());
      if (stored.isEmpty() || random.chance(0.8)) {
        stored.put(input, rows);
      } else {
        supplied.put(input.name(), List.of(RowBlocks.of(input.types(), rows).encode()));
      }
    }
    return monitor.follow(
        caller.analyst() + "'s work",
        loader
            .load(stored)
            .thenRun(() -> timeline.log(caller.analyst() + "'s load is acknowledged"))
            .thenCompose(_ -> round(1, more))
            .thenCompose(_ -> random.chance(0.15) ? saveAndBuildOn() : completedFuture(null)));
  }

  /** Reads the data set and the results again. */
  CompletableFuture<Void> audit() {
    CompletableFuture<Void> audit =
        loader.acknowledged().isEmpty() ? completedFuture(null) : readBack();
    for (QuerySession session : sessions) {
      audit = CompletableFuture.allOf(audit, session.fetchResult());
    }
    return monitor.follow(caller.analyst() + "'s audit", audit);
  }

  private CompletableFuture<Void> round(int number, BooleanSupplier more) {
    // Two at once race to build the same indexes.
    CompletableFuture<?> beside =
        random.chance(0.1)
            ? ask(example, request(Optional.empty()))
            : random.chance(0.02) ? askEndlessly() : completedFuture(null);
    return CompletableFuture.allOf(ask(example, request(Optional.empty())), beside)
        .thenCompose(_ ->
            number < MOST_ROUNDS && (more.getAsBoolean() || random.chance(0.1))
                ? round(number + 1, more)
                : completedFuture(null));
  }

  /** Saves the outputs as a data set, and runs another program over that. */
  private CompletableFuture<Void> saveAndBuildOn() {
    String saved = caller.analyst() + "-saved";
    return example
        .sequel(random)
        .map(sequel ->
            ask(example, request(Optional.of(saved)))
                .thenCompose(state ->
                    state == QueryState.COMPLETE
                        ? ask(sequel, QueryRequest.of(requestId(), sequel.text(), saved))
                        : completedFuture(state))
                .thenAccept(_ -> {}))
        .orElse(completedFuture(null));
  }

  private CompletableFuture<?> askEndlessly() {
    Example endless = Example.endless();
    long limitMillis = random.between(100, 1000);
    return ask(
        endless,
        new QueryRequest(
            requestId(),
            Example.FILE,
            endless.text(),
            Optional.empty(),
            Map.of(),
            Optional.empty(),
            limitMillis,
            0));
  }

  private CompletableFuture<QueryState> ask(Example asked, QueryRequest request) {
    return submit(request)
        .thenCompose(status -> {
          timeline.log(
              caller.analyst()
                  + " has submitted query "
                  + status.id()
                  + (asked.equals(example) ? "" : ":\n" + asked.text()));
          monitor.observe(new Observation.Submitted(status.id(), asked));
          sessions.add(new QuerySession(timeline, client, monitor, random, status));
          return sessions.getLast().runWithSnapshots(caller);
        });
  }

  private CompletableFuture<Void> readBack() {
    String program =
        loader.acknowledged().keySet().stream()
            .map(SimulatedAnalyst::echo)
            .collect(Collectors.joining("\n"));
    Map<String, List<List<Value>>> acknowledged = new TreeMap<>();
    loader.acknowledged().forEach((relation, rows) -> acknowledged.put(relation.name(), rows));
    return submit(QueryRequest.of(requestId(), program, caller.analyst()))
        .thenCompose(submitted ->
            client.poll(
                "the reading back of " + caller.analyst(),
                service -> service.await(submitted.id(), Duration.ofSeconds(1)),
                status -> status.state().ended()))
        .thenCompose(
            status -> client.call("the rows read back", service -> service.result(status.id())))
        .thenCompose(result -> QuerySession.read(client, result))
        .thenAccept(found ->
            monitor.observe(new Observation.ReadBack(asSets(acknowledged), asSets(found))));
  }

  private QueryRequest request(Optional<String> saveAs) {
    return new QueryRequest(
        requestId(),
        Example.FILE,
        example.text(),
        Optional.of(caller.analyst()),
        supplied,
        saveAs,
        0,
        0);
  }

  private String requestId() {
    return Long.toHexString(random.bits());
  }

  private CompletableFuture<QueryReport> submit(QueryRequest request) {
    return client.call("a submission", service -> service.submit(caller, request));
  }

  /** A program that outputs the relation as it is stored. */
  private static String echo(Relation relation) {
    String columns =
        relation.columns().stream()
            .map(column -> column.name() + ": " + column.type().name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", "));
    return ".decl %s(%s) .input %1$s .output %1$s".formatted(relation.name(), columns);
  }

  private static Map<String, Set<List<Value>>> asSets(Map<String, List<List<Value>>> relations) {
    Map<String, Set<List<Value>>> sets = new TreeMap<>();
    relations.forEach((name, rows) -> sets.put(name, new HashSet<>(rows)));
    return sets;
  }
}
