package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.query.QueryState;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursions that add weights, on graphs with and without a cycle that improves them for ever. */
final class EndlessCyclesTest {
  private static final String PATHS =
      """
      .decl edge(from: number, to: number, weight: number)
      .decl distance(vertex: number, min length: number) .output distance
      distance(0, 0).
      distance(y, d + w) :- distance(x, d), edge(x, y, w).
      """;

  /** It has cycles that total 0 everywhere, and half of its weights are negative. */
  private static final String GRID =
      """
      edge(x, x + 1, -3), edge(x + 1, x, 3) :- x = range(0, 400), x % 20 < 19.
      edge(x, x + 20, 5), edge(x + 20, x, -5) :- x = range(0, 380).
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "edge(0, 1, 1). edge(1, 0, -2). edge(0, 4, -1000000000000).",
        "edge(0, 0, -1).",
        "edge(0, 1, 1000000000000). edge(1, 2, 1000000000000). edge(2, 1, -1000000000001).",
        "edge(x, x + 1, 1) :- x = range(0, 40). edge(40, 20, -21).",
        GRID + "edge(210, 209, 2)."
      })
  void aNegativeCycleFailsItsQueryByName(String edges) {
    assertFails(PATHS + edges, "program.dl:4:1: the weights have a negative cycle");
  }

  @Test
  void soDoesAPositiveOneUnderLongestPathsBetweenNamedPlaces() {
    assertFails(
        """
        .decl road(from: symbol, to: symbol, toll: number, gain: number)
        .decl most(start: symbol, place: symbol, max profit: number) .output most
        road("a", "b", 1, 2). road("b", "c", 3, 3). road("c", "a", 1, 1).
        most(x, x, 0) :- road(x, _, _, _).
        most(s, y, g + p - t) :- most(s, x, p), road(x, y, t, g), p >= 0.
        """,
        "positive cycle, so the values of `most` would rise for ever");
  }

  @Test
  void soDoesOneOfFloats() {
    String program =
        PATHS.replace("weight: number", "weight: float").replace("length: number", "length: float");
    ExpectedFailure.of(
        "bugs/negative-cycle.md",
        "the query runs on",
        () -> assertFails(program + "edge(0, 1, 1). edge(1, 0, -2).", "negative cycle"));
  }

  /**
   * Every vertex is reached at once, and its shortest path only much later. On slow links the
   * search takes too long.
   */
  @ParameterizedTest
  @CsvSource({"12, true", "100, false"})
  void aSuspectWithNoSuchCycleInReachCompletes(int hopMillis, boolean searchEnds) {
    String chain =
        """
        distance(y, d + w + k) :- distance(x, d), edge(x, y, w), k = range(1, 40).
        edge(0, 1, 0). edge(0, x, 5000) :- x = range(2, 100).
        edge(x, x + 1, 1) :- x = range(1, 99).
        edge(2, 1, -1). edge(5000, 5001, 1). edge(5001, 5000, -2).
        """;
    QueryReport ended = run(PATHS + chain, hopMillis);
    assertEquals(QueryState.COMPLETE, ended.state(), ended::reason);
    assertEquals(
        List.of(searchEnds),
        ended.stages().stream()
            .filter(stage -> stage.title().contains("endless cycles"))
            .map(QueryReport.Stage::sealed)
            .toList());
  }

  /** It gains keys for the first half of its time, and the leader dies in the second. */
  @Test
  void aNewLeaderDoesNotTakeItsOwnStartForTheStages() {
    String chains =
        """
        distance(y, d + w + k) :- distance(x, d), edge(x, y, w), k = range(1, 60).
        edge(x, x + 1, 1) :- x = range(0, 160).
        edge(0, x, 5000) :- x = range(80, 161).
        edge(2, 1, -1).
        """;
    QueryReport ended =
        run(
            PATHS + chains,
            100,
            cluster ->
                cluster.timeline.after(
                    9 * SECOND, () -> cluster.machine(cluster.log.leader().orElseThrow()).stop()));
    assertEquals(QueryState.COMPLETE, ended.state(), ended::reason);
    assertEquals(1, ended.recoveries().size());
    assertEquals(List.of(), ended.stages().stream().filter(stage -> !stage.sealed()).toList());
  }

  private static void assertFails(String program, String reason) {
    QueryReport ended = run(program, 2);
    assertEquals(QueryState.FAILED, ended.state());
    assertTrue(ended.reason().contains(reason), ended::reason);
  }

  private static QueryReport run(String program, int hopMillis) {
    return run(program, hopMillis, _ -> {});
  }

  private static QueryReport run(String program, int hopMillis, Consumer<SimulatedCluster> faults) {
    DrillSettings settings = DrillSettings.of(3);
    Timeline timeline = new Timeline();
    SeededRandom random = new SeededRandom(1);
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            timeline, settings.shape(), LatencyModel.FAST, settings.tuning(), random.fork())) {
      cluster.network.delay(
          frame -> frame.traffic() == Traffic.FACTS ? hopMillis * Timeline.MILLISECOND : 0);
      faults.accept(cluster);
      cluster.machines.forEach(SimulatedMachine::start);
      SimulatedClient client = new SimulatedClient(cluster, random.fork());
      QueryRequest request =
          new QueryRequest(
              "only", "program.dl", program, Optional.empty(), Map.of(), Optional.empty(), 0, 0);
      CompletableFuture<QueryReport> ended =
          client
              .call("the submission", service -> service.submit(Caller.OPERATOR, request))
              .thenCompose(begun ->
                  client.poll(
                      "the end",
                      service -> service.await(begun.id(), Duration.ofSeconds(1)),
                      status -> status.state().ended()));
      assertTrue(timeline.runUntil(ended::isDone, 30 * SECOND), "the query runs on");
      return ended.resultNow();
    }
  }
}
