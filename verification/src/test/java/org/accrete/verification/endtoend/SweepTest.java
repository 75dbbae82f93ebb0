package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real process is killed in a deep recursion that has saved nothing yet. */
class SweepTest {
  private static final String QUERY = "query shortest-paths --dataset graph";

  private final Shell shell;

  SweepTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  @Test
  void theSurvivorsFindTheSameDistances() throws Exception {
    shell.json("cluster start --dir cluster --nodes 4 --threads 1 --memory 512M");
    shell.json("generate realistic-graph --rows 3M --snapshots 20000 --dataset graph");
    JsonNode calm = shell.json(QUERY);
    long victim = shell.json("cluster status").findValues("pid").getLast().asLong();

    String id = shell.json(QUERY + " --detach").get("id").asText();
    shell.until("status " + id, now -> now.get("tuples_joined").asLong() > 100_000);
    ProcessHandle.of(victim).orElseThrow().destroyForcibly();
    JsonNode ended = shell.json("wait " + id);

    assertFalse(ended.get("recoveries").isEmpty());
    assertEquals(calm.get("outputs"), ended.get("outputs"));
  }
}
