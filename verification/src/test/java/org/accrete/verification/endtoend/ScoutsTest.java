package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import org.accrete.core.plan.FloodSize;
import org.accrete.workloads.ConstructedAnswers;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulator's floods are too small to have {@linkplain FloodSize#scouts scouts}. */
class ScoutsTest {
  private static final int ROWS = 3_000_000;
  private static final int PARTITIONS = 3;

  @Test
  void componentsAreExactThoughANodeDiesOnceTheScoutsHaveSpread(@TempDir Path folder)
      throws Exception {
    GeneratorSpec graph = new GeneratorSpec("realistic-graph", 1, ROWS, Map.of());
    OutputDigest expected =
        ConstructedAnswers.of(DirectSolver.COMPONENTS, graph)
            .map(all -> all.get("component"))
            .orElseThrow();
    assertTrue(FloodSize.of(0.9 * (double) expected.rows(), PARTITIONS, 100).scouts() > 0);
    Shell shell = new Shell(folder);
    try {
      shell.json(
          "cluster start --dir cluster --nodes 3 -j 1 --memory 512M --partitions " + PARTITIONS);
      shell.json("generate realistic-graph --seed 1 --dataset graph --rows " + ROWS);
      long victim = shell.json("cluster status").findValues("pid").getLast().asLong();

      String id = shell.json("query components --dataset graph --detach").get("id").asText();
      shell.until("status " + id, now -> now.get("tuples_joined").asLong() > ROWS / 100);
      ProcessHandle.of(victim).orElseThrow().destroyForcibly();
      JsonNode answer = shell.json("wait " + id).get("outputs").get("component");

      long digest = Long.parseUnsignedLong(answer.get("digest").asText(), 16);
      assertEquals(expected, new OutputDigest(answer.get("rows").asLong(), digest));
    } finally {
      shell.run("cluster stop");
    }
  }
}
