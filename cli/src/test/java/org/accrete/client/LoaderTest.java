package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.Json;
import org.accrete.cluster.api.Load;
import org.accrete.cluster.api.Problem;
import org.accrete.cluster.api.ProgramText;
import org.accrete.cluster.api.Reply;
import org.junit.jupiter.api.Test;

class LoaderTest {
  private static final String THOROUGH = "thorough";

  @Test
  void copiesWhoseTimesDifferAreLoadedAgainWithEveryByteCompared() {
    FakeNodes nodes = cluster(Reply.json(new Load.Receipt(3, 30)));
    read(nodes);
    assertEquals(
        List.of(new Load.Commit(3)),
        nodes.asked("/commit").stream()
            .map(each -> Json.decode(Load.Commit.class, each.request().body()))
            .distinct()
            .toList());
  }

  @Test
  void copiesThatThenDifferAreNeverCommitted() {
    FakeNodes nodes = cluster(FakeNodes.refusal(Problem.Kind.FAILED, "they differ"));
    assertEquals("they differ", assertThrows(ClusterError.class, () -> read(nodes)).getMessage());
    assertEquals(List.of(), nodes.asked("/commit"));
  }

  private static void read(FakeNodes nodes) {
    nodes
        .client(Duration.ofMinutes(1))
        .load("sky", false, (_, _) -> {})
        .readOnNodes(new Load.ServerFiles(new ProgramText("r.dl", ""), "/data"));
  }

  /** Of a sampled source's two tasks, one succeeds and one is in doubt. */
  private static FakeNodes cluster(Reply toThoroughTask) {
    return new FakeNodes()
        .with(
            "one",
            FakeNodes.healthy(request -> {
              String body = new String(request.body(), UTF_8);
              if (request.target().endsWith("/sources/files")) {
                boolean everyByte =
                    Boolean.TRUE.equals(
                        Json.decode(Load.ServerFiles.class, request.body()).compareEveryByte());
                List<String> tasks = everyByte ? List.of(THOROUGH) : List.of("sound", "doubtful");
                return Reply.json(
                    new Load.Source(List.of(), tasks.stream().map(Load.Task::new).toList()));
              } else if (request.target().endsWith("/commit")) {
                return Reply.json(new Dataset("sky", "ada", List.of(), 0, 0));
              } else if (!request.target().endsWith("/tasks")) {
                return Reply.json(new Load("1"));
              } else if (body.contains("doubtful")) {
                return FakeNodes.refusal(Problem.Kind.CONFLICT, "their times differ");
              }
              return body.contains(THOROUGH) ? toThoroughTask : Reply.json(new Load.Receipt(1, 10));
            }));
  }
}
