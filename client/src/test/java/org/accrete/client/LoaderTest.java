package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.Schema;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LoaderTest {
  private static final String THOROUGH = "thorough";

  @Test
  void copiesWhoseTimesDifferAreLoadedAgainWithEveryByteCompared() {
    FakeNodes nodes = cluster(HttpReply.json(new LoadApi.Receipt(3, 30, null)));
    read(nodes);
    assertEquals(
        List.of(new LoadApi.Commit(3)),
        nodes.asked("/commit").stream()
            .map(each -> Json.decode(LoadApi.Commit.class, each.request().body()))
            .distinct()
            .toList());
  }

  @Test
  void copiesThatThenDifferAreNeverCommitted() {
    FakeNodes nodes = cluster(FakeNodes.refusal(ErrorResponse.Kind.FAILED, "they differ"));
    assertEquals("they differ", assertThrows(ClusterError.class, () -> read(nodes)).getMessage());
    assertEquals(List.of(), nodes.asked("/commit"));
  }

  /** On full disks, each task that waits for its turn would take another ten seconds to fail. */
  @Test
  @Timeout(30)
  void aLoadThatHasFailedIsAbortedWithoutWaitingForItsOtherTasks() {
    CountDownLatch queued = new CountDownLatch(1);
    CountDownLatch aborted = new CountDownLatch(1);
    List<LoadApi.Task> tasks = List.of(new LoadApi.Task("queued"), new LoadApi.Task("running"));
    FakeNodes.Behaviour node =
        FakeNodes.healthy(request -> {
          if (request.target().endsWith("/sources/files")) {
            return HttpReply.json(new LoadApi.Source(List.of(), tasks, List.of()));
          } else if (request.method().equals("DELETE")) {
            aborted.countDown();
          } else if (new String(request.body(), UTF_8).contains("queued")) {
            queued.countDown();
            return FakeNodes.after(
                aborted, FakeNodes.refusal(ErrorResponse.Kind.NOT_FOUND, "gone"));
          } else if (request.target().endsWith("/tasks")) {
            return FakeNodes.after(queued, FakeNodes.refusal(ErrorResponse.Kind.FAILED, "full"));
          }
          return HttpReply.json(new LoadApi("1"));
        });
    ClusterStatus.Member worker =
        new ClusterStatus.Member(
            "one",
            "one",
            "",
            null,
            0,
            "",
            ClusterStatus.State.UP,
            true,
            true,
            false,
            1,
            1,
            List.of(),
            1,
            null,
            null);
    HttpReply status =
        HttpReply.json(
            new ClusterStatus(
                "",
                0,
                true,
                0,
                0,
                0,
                true,
                1,
                1,
                List.of(worker),
                "",
                false,
                1,
                1,
                List.of(),
                List.of(),
                null));
    FakeNodes nodes =
        new FakeNodes()
            .with("one", each -> each.target().endsWith("/cluster") ? status : node.answer(each));
    assertEquals("full", assertThrows(ClusterError.class, () -> read(nodes)).getMessage());
  }

  @Test
  void anAppendOfNothingFailsIfAnotherNodeHasMore() {
    List<LoadApi.Task> checks = List.of(new LoadApi.Task("first"), new LoadApi.Task("second"));
    HttpReply nothing = HttpReply.json(new LoadApi.Source(List.of(), checks, List.of()));
    HttpReply differ = FakeNodes.refusal(ErrorResponse.Kind.FAILED, "they differ");
    FakeNodes.Behaviour node =
        request -> {
          if (!request.target().endsWith("/sources/checks")) {
            return nothing;
          }
          return new String(request.body(), UTF_8).contains("second") ? differ : HttpReply.json("");
        };
    FakeNodes nodes = new FakeNodes().with("one", FakeNodes.healthy(node));
    Loader loader = nodes.client(Duration.ofMinutes(1)).load("sky", true, (_, _) -> {});
    LoadApi.Simulation run =
        new LoadApi.Simulation(
            "/run",
            null,
            null,
            null,
            List.of(0),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    assertEquals(
        "they differ",
        assertThrows(ClusterError.class, () -> loader.readOnNodes(run)).getMessage());
  }

  @Test
  void manyRelationsOfOneSplitEachAreNotPromisedAgain() {
    assertEquals(
        List.of(true, false, true), List.of(promises(16, 16), promises(40, 40), promises(40, 80)));
  }

  private static boolean promises(int relations, int tasks) {
    LoadApi.Source source =
        new LoadApi.Source(
            Schema.of(
                Collections.nCopies(relations, RelationSchema.ofNumbers("r", "x")),
                Optional.empty()),
            Collections.nCopies(tasks, new LoadApi.Task("any")),
            List.of());
    HttpReply full = FakeNodes.refusal(ErrorResponse.Kind.FAILED, "full");
    FakeNodes nodes =
        new FakeNodes()
            .with(
                "one",
                FakeNodes.healthy(request ->
                    request.target().endsWith("/sources/files") ? HttpReply.json(source) : full));
    assertThrows(ClusterError.class, () -> read(nodes));
    byte[] begin = nodes.asked("/loads").getFirst().request().body();
    return Boolean.TRUE.equals(Json.decode(LoadApi.Begin.class, begin).repeatable());
  }

  @Test
  void theListenerHearsHowFarTheClusteringIs() {
    Iterator<Double> fractions = List.of(0.25, 1.0).iterator();
    FakeNodes.Behaviour node =
        FakeNodes.healthy(request -> {
          if (request.target().endsWith("/sources/files")) {
            return HttpReply.json(new LoadApi.Source(List.of(), List.of(), List.of()));
          } else if (!request.target().endsWith("/close")) {
            return HttpReply.json(new LoadApi("1"));
          }
          return fractions.hasNext()
              ? HttpReply.json(
                  new LoadApi.Clustering(false, List.of(), null, null, fractions.next()))
              : FakeNodes.refusal(ErrorResponse.Kind.FAILED, "full");
        });
    List<Double> heard = new ArrayList<>();
    ProgressListener listener =
        new ProgressListener() {
          @Override
          public void update(long rows, double fraction) {}

          @Override
          public void clustered(double fraction) {
            heard.add(fraction);
          }
        };
    FakeNodes nodes = new FakeNodes().with("one", node);
    assertThrows(ClusterError.class, () -> read(nodes, listener));
    assertEquals(List.of(0.25, 1.0), heard);
  }

  private static void read(FakeNodes nodes) {
    read(nodes, ProgressListener.NONE);
  }

  private static void read(FakeNodes nodes, ProgressListener listener) {
    nodes
        .client(Duration.ofMinutes(1))
        .load("sky", false, listener)
        .readOnNodes(new LoadApi.ServerFiles(new ProgramText("r.dl", ""), "/data"), _ -> {});
  }

  /** Of a sampled source's two tasks, one succeeds and one is in doubt. */
  private static FakeNodes cluster(HttpReply toThoroughTask) {
    return new FakeNodes()
        .with(
            "one",
            FakeNodes.healthy(request -> {
              String body = new String(request.body(), UTF_8);
              if (request.target().endsWith("/sources/files")) {
                boolean everyByte =
                    Boolean.TRUE.equals(
                        Json.decode(LoadApi.ServerFiles.class, request.body()).compareEveryByte());
                List<String> tasks = everyByte ? List.of(THOROUGH) : List.of("sound", "doubtful");
                return HttpReply.json(
                    new LoadApi.Source(
                        List.of(), tasks.stream().map(LoadApi.Task::new).toList(), List.of()));
              } else if (request.target().endsWith("/commit")) {
                return HttpReply.json(
                    new DatasetInfo(
                        "sky", "ada", "1", List.of(), 0, 0, null, List.of(), null, null, null,
                        null));
              } else if (request.target().endsWith("/close")) {
                return HttpReply.json(new LoadApi.Clustering(true, List.of()));
              } else if (!request.target().endsWith("/tasks")) {
                return HttpReply.json(new LoadApi("1"));
              } else if (body.contains("doubtful")) {
                return FakeNodes.refusal(ErrorResponse.Kind.CONFLICT, "their times differ");
              }
              return body.contains(THOROUGH)
                  ? toThoroughTask
                  : HttpReply.json(new LoadApi.Receipt(1, 10, null));
            }));
  }
}
