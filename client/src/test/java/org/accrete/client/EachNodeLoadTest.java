package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

/** Loads of files that only one node can read. */
class EachNodeLoadTest {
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
