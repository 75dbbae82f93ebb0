package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.ProgramText;
import org.junit.jupiter.api.Test;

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

  private static void read(FakeNodes nodes) {
    nodes
        .client(Duration.ofMinutes(1))
        .load("sky", false, (_, _) -> {})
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
                return HttpReply.json(new DatasetInfo("sky", "ada", List.of(), 0, 0));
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
