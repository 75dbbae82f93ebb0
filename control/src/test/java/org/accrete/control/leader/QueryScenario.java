package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Seal;
import org.accrete.core.query.QueryState;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;

/** A leader with one data set, and the means to play its engine's part in a query. */
abstract class QueryScenario {
  static final String REACH =
      """
      .decl edge(x: number, y: number)
      .input edge
      .decl reach(x: number)
      .output reach
      reach(1).
      reach(y) :- reach(x), edge(x, y).
      """;

  static final String COUNTING =
      REACH
          + """
          .decl size(x: number, count y: number)
          size(x, y) :- reach(x), edge(x, y).
          reach(-1) :- size(_, n), n > 5.
          """;

  final LeaderFixture cluster = new LeaderFixture();
  final long edges = cluster.load("sky", 10_000_000);
  private int requests;

  QueryResult snapshot(long query, List<Long> previous) {
    return snapshot(LeaderFixture.ADA, query, previous);
  }

  QueryResult snapshot(Caller caller, long query, List<Long> previous) {
    var reply = cluster.send(new LeaderRequest.TakeSnapshot(caller, query));
    RunningStage stage = stage(query);
    RunningStage.PendingSnapshot order = stage.snapshot().orElseThrow();
    assertEquals(previous, List.copyOf(order.previous().values()));
    var stores = cluster.written(stage, order.firstTable(), 5, QueryScenario::isOutput);
    long epoch = cluster.state().epoch().number();
    cluster.decide(engine -> engine.snapshotTaken(stage.id(), epoch, order.firstTable(), stores));
    return ((LeaderReply.Outputs) reply.get().orElseThrow()).result();
  }

  void show(StageProgress.Phase phase, StageUsage usage, long effort, List<Hub> hubs) {
    show(0, phase, usage, effort, hubs);
  }

  void show(long epoch, StageProgress.Phase phase, StageUsage usage, long effort, List<Hub> hubs) {
    cluster.progress =
        Optional.of(
            new StageProgress(
                epoch,
                phase,
                phase == StageProgress.Phase.RECOVERING ? -1 : epoch,
                0,
                0,
                effort,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                usage,
                hubs,
                0,
                0));
    cluster.pass(50);
  }

  /** The stage is running in the present epoch, and has nothing to redo. */
  void showCaughtUp(int copyingPercent) {
    showCaughtUp(copyingPercent, 0);
  }

  void showCaughtUp(int copyingPercent, long generationNanos) {
    long epoch = cluster.state().epoch().number();
    cluster.progress =
        Optional.of(
            new StageProgress(
                epoch,
                StageProgress.Phase.RUNNING,
                epoch,
                0,
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                StageUsage.NONE,
                List.of(),
                copyingPercent,
                generationNanos));
    cluster.pass(50);
  }

  /** For a query that has begun, and has gone back to the queue. */
  void assertWaitIsNotChargedToACrash(long query) {
    cluster.kill(3);
    assertLostSecondsStandStill(query);
  }

  void assertLostSecondsStandStill(long query) {
    cluster.pass(10_000);
    double lostSeconds = cluster.status(query).recoveries().getFirst().lostSeconds();
    cluster.pass(600_000);
    assertEquals(QueryState.QUEUED, cluster.status(query).state());
    assertEquals(lostSeconds, cluster.status(query).recoveries().getFirst().lostSeconds());
  }

  RunningStage outputStage(long query) {
    while (stage(query).plan().stores().stream()
        .noneMatch(s -> s.seal().filter(QueryScenario::isOutput).isPresent())) {
      seal(stage(query));
    }
    return stage(query);
  }

  /** Seals the running stage so late that its tables have their copies. */
  void sealWithCopies(long query) {
    cluster.pass(21_000);
    seal(stage(query));
    cluster.pass(100);
  }

  QueryReport finish(long query) {
    while (cluster.state().find(RunningStage.class, query).isPresent()) {
      seal(stage(query));
    }
    return cluster.status(query);
  }

  void seal(RunningStage stage) {
    var stores = cluster.written(stage, stage.id(), 10_000_000, _ -> true);
    long epoch = cluster.state().epoch().number();
    cluster.decide(engine -> engine.sealed(stage.id(), epoch, stores, Set.of()));
  }

  static boolean isOutput(Seal seal) {
    return seal.role() instanceof Seal.Visible;
  }

  RunningStage stage(long query) {
    return cluster.state().get(RunningStage.class, query);
  }

  QueryRequest request(String program) {
    return QueryRequest.of("request" + requests++, program, "sky");
  }

  /** A query over {@code sky} whose outputs replace those of their names in a data set. */
  static QueryRequest saving(String id, String dataset, String program) {
    return new QueryRequest(
        id,
        "program.dl",
        program,
        Optional.of("sky"),
        Map.of(),
        Optional.of(dataset),
        0,
        0,
        true,
        Map.of(),
        Invocation.NONE);
  }

  long submit(Caller caller, QueryRequest request) {
    return cluster
        .ask(new LeaderRequest.Submit(caller, request), LeaderReply.Queries.class)
        .statuses()
        .getFirst()
        .id();
  }

  static StageUsage usage(long work, long busiestWork, long peakBytes) {
    return new StageUsage(work, busiestWork, peakBytes, 0, ResourceUsage.NONE);
  }

  LeaderReply ask(LeaderRequest request, Origin origin) {
    var reply = cluster.deliver(request, Optional.of(origin));
    cluster.pass(50);
    return reply.get().orElseThrow();
  }
}
