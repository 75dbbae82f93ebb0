package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.ProgramText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads of files that only one node can read. */
class EachNodeLoadTest {
  private static final List<ClusterStatus.Member> BOTH =
      List.of(
          FakeNodes.member("one", ClusterStatus.State.UP),
          FakeNodes.member("two", ClusterStatus.State.UP));

  private final List<String> leftOut = new ArrayList<>();
  private final AtomicBoolean hasLostABlock = new AtomicBoolean(true);

  @Test
  void aTaskGoesOnlyToTheNodeThatHasItsFileEvenWhenItIsRunAgain() {
    FakeNodes nodes = cluster(ClusterStatus.State.UP, true);
    load(nodes);
    assertEquals(
        List.of("one ran one/0", "two ran two/1", "two ran two/1"),
        nodes.asked("/tasks").stream()
            .map(each -> each.node() + " ran " + taskOf(each.request()))
            .sorted()
            .toList());
    assertEquals(List.of("nowhere"), leftOut);
  }

  @Test
  void aNodeThatIsDownRefusesTheLoad() {
    FakeNodes nodes = cluster(ClusterStatus.State.DOWN, true);
    ClusterError error = assertThrows(ClusterError.class, () -> load(nodes));
    assertTrue(error.getMessage().contains("node two is not up"), error::getMessage);
    assertEquals(List.of(), nodes.asked("/loads"));
  }

  @Test
  void theRowsOfANodeThatFailsAreNeverLeftOut() {
    FakeNodes nodes = cluster(ClusterStatus.State.UP, false);
    assertThrows(ClusterError.class, () -> load(nodes));
    assertEquals(List.of(), nodes.asked("/commit"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/loads", "/tasks", "/close"})
  void aNodeThatJoinsBeforeTheCommitHasItsFilesRead(String moment) {
    FakeNodes nodes = growingAt(moment, request -> answer("two", true, request));
    load(nodes);
    assertEquals(List.of(new LoadApi.Commit(2)), commits(nodes));
  }

  @Test
  void aNodeWithNoFilesFailsOnlyALoadThatHadNotBegunWithoutIt() {
    FakeNodes.Behaviour empty = _ -> FakeNodes.refusal(ErrorResponse.Kind.NOT_FOUND, "no files");
    FakeNodes added = growingAt("/tasks", empty);
    load(added);
    assertEquals(List.of(new LoadApi.Commit(1)), commits(added));
    FakeNodes awaited = growingAt("/loads", empty);
    assertEquals("no files", assertThrows(ClusterError.class, () -> load(awaited)).getMessage());
  }

  @Test
  void columnsAreMisnamedOnlyIfNoNodeHasThem() {
    FakeNodes some = lacking(Map.of(0, "no stars"), Map.of(1, "no gas"));
    load(some);
    assertEquals(1, commits(some).size());
    FakeNodes none = lacking(Map.of(0, ""), Map.of(0, "no stars"));
    assertEquals("no stars", assertThrows(ClusterError.class, () -> load(none)).getMessage());
  }

  private FakeNodes lacking(Map<Integer, String> ofFirst, Map<Integer, String> ofSecond) {
    hasLostABlock.set(false);
    FakeNodes nodes = new FakeNodes();
    for (ClusterStatus.Member node : BOTH) {
      var source =
          new LoadApi.Source(
              List.of(), List.of(), List.of(), node.id().equals("one") ? ofFirst : ofSecond);
      nodes.with(
          node.id(), FakeNodes.healthy(BOTH, listing(node.id(), _ -> HttpReply.json(source))));
    }
    return nodes;
  }

  /** The second node joins while the first answers a request with this ending. */
  private FakeNodes growingAt(String moment, FakeNodes.Behaviour filesOfSecond) {
    hasLostABlock.set(false);
    AtomicBoolean joined = new AtomicBoolean();
    return new FakeNodes()
        .with(
            "one",
            request -> {
              joined.compareAndSet(false, request.target().endsWith(moment));
              return FakeNodes.healthy(
                      joined.get() ? BOTH : BOTH.subList(0, 1), each -> answer("one", true, each))
                  .answer(request);
            })
        .with("two", FakeNodes.healthy(BOTH, listing("two", filesOfSecond)));
  }

  private FakeNodes.Behaviour listing(String node, FakeNodes.Behaviour files) {
    return request ->
        request.target().endsWith("/sources/files")
            ? files.answer(request)
            : answer(node, true, request);
  }

  private static List<LoadApi.Commit> commits(FakeNodes nodes) {
    return nodes.asked("/commit").stream()
        .map(each -> Json.decode(LoadApi.Commit.class, each.request().body()))
        .distinct()
        .toList();
  }

  private void load(FakeNodes nodes) {
    nodes
        .client(Duration.ofMinutes(1))
        .load("sky", false, (_, _) -> {})
        .readOnEachNode(
            new LoadApi.ServerFiles(new ProgramText("r.dl", ""), "/data"), leftOut::add);
  }

  private FakeNodes cluster(ClusterStatus.State ofSecond, boolean secondReads) {
    List<ClusterStatus.Member> members =
        List.of(FakeNodes.member("one", ClusterStatus.State.UP), FakeNodes.member("two", ofSecond));
    return new FakeNodes()
        .with("one", FakeNodes.healthy(members, request -> answer("one", true, request)))
        .with("two", FakeNodes.healthy(members, request -> answer("two", secondReads, request)));
  }

  private HttpReply answer(String node, boolean reads, ApiRequest request) {
    if (request.target().endsWith("/sources/files")) {
      LoadApi.Share share = Json.decode(LoadApi.ServerFiles.class, request.body()).share();
      LoadApi.Task task = new LoadApi.Task(node + "/" + Objects.requireNonNull(share).index());
      return HttpReply.json(new LoadApi.Source(List.of(), List.of(task), List.of(node, "nowhere")));
    } else if (request.target().endsWith("/tasks")) {
      return reads
          ? HttpReply.json(new LoadApi.Receipt(1, 10, taskOf(request)))
          : FakeNodes.refusal(ErrorResponse.Kind.FAILED, "unreadable");
    } else if (request.target().endsWith("/close")) {
      boolean lost = hasLostABlock.getAndSet(false);
      return HttpReply.json(new LoadApi.Clustering(!lost, lost ? List.of("two/1") : List.of()));
    } else if (request.target().endsWith("/commit")) {
      return HttpReply.json(
          new DatasetInfo(
              "sky", "ada", "1", List.of(), 0, 0, null, List.of(), null, null, null, null));
    }
    return HttpReply.json(new LoadApi("1"));
  }

  private static String taskOf(ApiRequest request) {
    return Json.decode(LoadApi.Task.class, request.body()).task();
  }
}
