package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.state.Stage;
import org.accrete.engine.port.Progress;
import org.accrete.engine.port.Strain;
import org.accrete.language.plan.Hub;
import org.accrete.language.plan.Seal;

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

  Answer snapshot(long query, List<Long> previous) {
    var reply = cluster.send(new Request.TakeSnapshot(query));
    Stage stage = stage(query);
    Stage.Exposure order = stage.snapshot().orElseThrow();
    assertEquals(previous, List.copyOf(order.previous().values()));
    var stores = cluster.written(stage, order.firstTable(), 5, QueryScenario::isOutput);
    long epoch = cluster.state().epoch().number();
    cluster.decide(engine -> engine.snapshotTaken(stage.id(), epoch, order.firstTable(), stores));
    return ((Reply.Outputs) reply.get().orElseThrow()).answer();
  }

  void show(Progress.Phase phase, Strain strain, long effort, List<Hub> hubs) {
    cluster.progress =
        Optional.of(
            new Progress(
                0,
                phase,
                phase == Progress.Phase.RECOVERING ? -1 : 0,
                0,
                effort,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                strain,
                hubs));
    cluster.pass(50);
  }

  Stage outputStage(long query) {
    while (stage(query).plan().stores().stream()
        .noneMatch(s -> s.seal().filter(QueryScenario::isOutput).isPresent())) {
      seal(stage(query));
    }
    return stage(query);
  }

  QueryStatus finish(long query) {
    while (cluster.state().find(Stage.class, query).isPresent()) {
      seal(stage(query));
    }
    return cluster.status(query);
  }

  void seal(Stage stage) {
    var stores = cluster.written(stage, stage.id(), 10_000_000, _ -> true);
    long epoch = cluster.state().epoch().number();
    cluster.decide(engine -> engine.sealed(stage.id(), epoch, stores, Set.of()));
  }

  static boolean isOutput(Seal seal) {
    return seal.role() instanceof Seal.Shown;
  }

  Stage stage(long query) {
    return cluster.state().get(Stage.class, query);
  }

  QueryRequest request(String program) {
    return QueryRequest.of("request" + requests++, program, "sky");
  }

  long submit(Caller caller, QueryRequest request) {
    return cluster
        .ask(new Request.Submit(caller, request), Reply.Queries.class)
        .statuses()
        .getFirst()
        .id();
  }
}
