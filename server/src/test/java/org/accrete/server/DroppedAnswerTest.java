package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.SnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node remembers the answers that it has served, and their files outlive a drop for a while. */
@Timeout(180)
class DroppedAnswerTest {
  private static final ProgramText PROGRAM =
      new ProgramText("p.dl", ".decl one, none(x: number) .output one, none one(1).");

  @Test
  void noNodeServesAPageOnceItsQueryIsDropped(@TempDir Path root) throws Exception {
    try (var nodes = new InProcessCluster(root, 2, ServerSettings.Encryption.OFF_LOOPBACK)) {
      String id =
          nodes.post(0, "/api/v1/queries", Map.of("program", PROGRAM), QueryStatus.class).id();
      nodes.client().await(id, _ -> {});
      String query = "/api/v1/queries/" + id;
      long last = nodes.post(0, query + "/snapshots", Map.of(), SnapshotInfo.class).sequence();
      List<String> pages =
          List.of(
              query + "/outputs/one",
              query + "/outputs/none",
              query + "/outputs/one?snapshot=" + last);

      assertEquals(Collections.nCopies(6, 200), statuses(nodes, pages));
      assertEquals(200, nodes.send(0, nodes.operator(), "DELETE", query, new byte[0]).status());
      assertEquals(Collections.nCopies(6, 404), statuses(nodes, pages));
    }
  }

  private static List<Integer> statuses(InProcessCluster nodes, List<String> pages)
      throws Exception {
    List<Integer> statuses = new ArrayList<>();
    for (int node = 0; node < 2; node++) {
      for (String page : pages) {
        statuses.add(nodes.send(node, nodes.operator(), "GET", page, new byte[0]).status());
      }
    }
    return statuses;
  }
}
