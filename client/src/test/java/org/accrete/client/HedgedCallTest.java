package org.accrete.client;

import static org.accrete.client.FakeNodes.CUT_OFF;
import static org.accrete.client.FakeNodes.DEAD;
import static org.accrete.client.FakeNodes.SILENT;
import static org.accrete.client.FakeNodes.healthy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.SnapshotInfo;
import org.accrete.client.api.VersionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HedgedCallTest {
  private static final Duration AMPLE = Duration.ofMinutes(1);
  private static final HttpReply NO_DATASETS = HttpReply.json(new DatasetInfo.Listing(List.of()));
  private static final HttpReply SNAPSHOT = HttpReply.json(new SnapshotInfo(false, 7, Map.of()));

  @Test
  void passesOverDeadSilentAndCutOffNodes() {
    FakeNodes nodes = new FakeNodes().with("dead", DEAD).with("cut", CUT_OFF);
    for (int silent = 0; silent < 5; silent++) {
      nodes.with("silent" + silent, SILENT);
    }
    assertEquals(List.of(), nodes.with("good", _ -> NO_DATASETS).client(AMPLE).datasets());
  }

  @Test
  void startsWithTheNodeThatAnsweredLastTime() {
    FakeNodes nodes = new FakeNodes().with("silent", SILENT).with("good", _ -> NO_DATASETS);
    Client client = nodes.client(AMPLE);
    client.datasets();
    int before = nodes.asked("datasets").size();
    client.datasets();
    assertEquals("good", nodes.asked("datasets").get(before).node());
  }

  @Test
  void repeatsTheSameRequestThroughAChangeOfLeader() {
    AtomicInteger tries = new AtomicInteger();
    FakeNodes nodes =
        new FakeNodes()
            .with(
                "only",
                withVersion(request ->
                    tries.incrementAndGet() < 4 ? CUT_OFF.answer(request) : HttpReply.json("")));
    nodes.client(AMPLE).drop("sky");
    assertEquals(4, tries.get());
    assertEquals(1, nodes.asked("/version").size());
    assertEquals(
        1,
        nodes.asked("if_match=").stream()
            .map(each -> each.request().fullTarget())
            .distinct()
            .count());
  }

  @Test
  void aDropNamesTheVersionThatItRead() {
    FakeNodes nodes = new FakeNodes().with("only", withVersion(_ -> HttpReply.json("")));
    nodes.client(AMPLE).drop("sky");
    nodes.client(AMPLE).drop("sky", "halo");
    assertFalse(nodes.asked("/sky?if_match=7").isEmpty());
    assertFalse(nodes.asked("/halo?if_match=7").isEmpty());
  }

  @Test
  void takesARefusalAsTheAnswer() {
    FakeNodes nodes =
        new FakeNodes()
            .with(
                "only",
                withVersion(_ -> FakeNodes.refusal(ErrorResponse.Kind.NOT_FOUND, "no sky")));
    ClusterError error = assertThrows(ClusterError.class, () -> nodes.client(AMPLE).drop("sky"));
    assertEquals("no sky", error.getMessage());
    assertEquals(1, nodes.asked("sky?").size());
  }

  @Test
  void givesUpWithWhatEachNodeSaid() {
    Client client =
        new FakeNodes().with("a", DEAD).with("b", CUT_OFF).client(Duration.ofSeconds(2));
    ClusterError error = assertThrows(ClusterError.class, client::datasets);
    assertEquals(ErrorResponse.Kind.UNAVAILABLE, error.kind());
    assertTrue(
        error.getMessage().contains("a: Connection refused\n  b: no leader"), error.getMessage());
  }

  @Test
  void givesUpOnTimeHoweverLateTheNextAttemptIsDue() {
    FakeNodes nodes = new FakeNodes().with("silent", SILENT);
    ApiRequest slow = ApiRequest.get("datasets").heldFor(Duration.ofDays(1));
    HedgedCall call = new HedgedCall(nodes, new KnownNodes(List.of("silent")), slow, 0);
    Duration limit = Duration.ofMillis(200);
    ClusterError error = assertThrows(ClusterError.class, () -> call.run(limit, limit));
    assertTrue(error.getMessage().contains("cannot"), error.getMessage());
  }

  @Test
  void leavesCostlyWorkWithANodeThatShowsItIsAlive() {
    CountDownLatch probes = new CountDownLatch(2);
    FakeNodes.Behaviour busy = healthy(_ -> FakeNodes.after(probes, SNAPSHOT));
    FakeNodes nodes =
        new FakeNodes()
            .with(
                "busy",
                request -> {
                  if (request.target().endsWith("/readiness")) {
                    probes.countDown();
                  }
                  return busy.answer(request);
                })
            .with("idle", _ -> SNAPSHOT);
    assertEquals(7, nodes.client(AMPLE).snapshot("1").sequence());
    assertEquals(
        List.of("busy"), nodes.asked("snapshots").stream().map(FakeNodes.Asked::node).toList());
  }

  /** As when no holder of a page is up: the node searches for longer than it takes to probe it. */
  @Test
  void givesUpAReadThatALiveNodeKeepsRefusingSlowly() {
    Semaphore probes = new Semaphore(0);
    FakeNodes nodes =
        new FakeNodes()
            .with(
                "only",
                request -> {
                  if (request.target().endsWith("/readiness")) {
                    probes.release();
                    return NO_DATASETS;
                  }
                  probes.acquireUninterruptibly();
                  LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                  return FakeNodes.refusal(ErrorResponse.Kind.UNAVAILABLE, "no holder is up");
                });
    HedgedCall call =
        new HedgedCall(
            nodes, new KnownNodes(List.of("only")), ApiRequest.get("rows").asCostly(), 0);
    Duration limit = Duration.ofSeconds(4);
    ClusterError error = assertThrows(ClusterError.class, () -> call.run(limit, limit));
    assertTrue(error.getMessage().contains("no holder is up"), error::getMessage);
  }

  @Test
  void movesCostlyWorkFromASickNode() {
    FakeNodes nodes =
        new FakeNodes().with("sick", sick(() -> {}, SILENT)).with("good", _ -> SNAPSHOT);
    assertEquals(7, nodes.client(AMPLE).snapshot("1").sequence());
  }

  /** Five probes take longer than the timeout, however fast the machine. */
  @Test
  void waitsForASickNodeIfThereIsNoOther() {
    CountDownLatch probes = new CountDownLatch(5);
    FakeNodes nodes =
        new FakeNodes()
            .with("sick", sick(probes::countDown, _ -> FakeNodes.after(probes, SNAPSHOT)));
    HedgedCall call =
        new HedgedCall(
            nodes,
            new KnownNodes(List.of("sick")),
            ApiRequest.post("queries/1/snapshots").asCostly(),
            0);
    Duration limit = Duration.ofSeconds(6);
    assertArrayEquals(SNAPSHOT.body(), call.run(limit, limit));
  }

  private static FakeNodes.Behaviour sick(Runnable onProbe, FakeNodes.Behaviour rest) {
    return request -> {
      if (!request.target().endsWith("/readiness")) {
        return healthy(rest).answer(request);
      }
      onProbe.run();
      return FakeNodes.refusal(ErrorResponse.Kind.SICK, "use another");
    };
  }

  @Test
  void movesCostlyWorkFromASilentNode() {
    FakeNodes nodes = new FakeNodes().with("silent", SILENT).with("good", _ -> SNAPSHOT);
    assertEquals(7, nodes.client(AMPLE).snapshot("1").sequence());
  }

  @Test
  void repeatsCostlyWorkWhoseConnectionDiedWhileItsNodeLives() {
    AtomicInteger copies = new AtomicInteger();
    FakeNodes.Behaviour losingTheFirst =
        request ->
            switch (copies.incrementAndGet()) {
              case 1 -> SILENT.answer(request);
              case 2 -> CUT_OFF.answer(request);
              default -> SNAPSHOT;
            };
    HedgedCall call =
        new HedgedCall(
            new FakeNodes().with("only", healthy(losingTheFirst)),
            new KnownNodes(List.of("only")),
            ApiRequest.post("queries/1/snapshots").asCostly(),
            0,
            Duration.ofMillis(100));
    assertArrayEquals(SNAPSHOT.body(), call.run(AMPLE, AMPLE));
  }

  private static FakeNodes.Behaviour withVersion(FakeNodes.Behaviour rest) {
    return request ->
        request.target().endsWith("/version")
            ? HttpReply.json(new VersionInfo("7"))
            : rest.answer(request);
  }
}
