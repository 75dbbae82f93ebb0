package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.accrete.core.columns.Digest;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An analyst's commands, all at once against one cluster of processes. */
@Execution(CONCURRENT)
class AnalystTest {
  private static final String ENDLESS =
      """
      .decl least(key: number, min value: number)
      .output least
      least(0, 0).
      least(k, v - 1) :- least(k, v).
      """;

  @TempDir static Path folder;
  private static Shell shell;

  @BeforeAll
  static void startCluster() throws Exception {
    shell = new Shell(folder);
    Roads.write(shell);
    shell.write("endless.dl", ENDLESS);
    shell.json("cluster start --dir cluster --nodes 4 --threads 2 --memory 1G --allow roads");
    shell.json("load roads --schema shortest-paths -F roads");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    assertEquals(4, shell.json("cluster stop").get("stopped").asInt());
  }

  @Test
  void clusterStatusHasItsFields() throws Exception {
    JsonNode status =
        shell.until("cluster status", now -> now.get("under_replicated").asInt() == 0);
    assertTrue(status.get("url").asText().startsWith("http://127.0.0.1:"));
    assertTrue(status.get("epoch").isNumber());
    assertEquals(List.of("up", "up", "up", "up"), status.findValuesAsText("state"));
    assertEquals(4, status.findValuesAsText("host").stream().distinct().count());
    assertEquals(3, status.findValues("coordinator").stream().filter(JsonNode::asBoolean).count());
    assertEquals(1, status.findValues("leader").stream().filter(JsonNode::asBoolean).count());
    for (JsonNode node : status.get("nodes")) {
      assertTrue(ProcessHandle.of(node.get("pid").asLong()).isPresent());
      assertTrue(Files.isDirectory(Path.of(node.get("data_dir").asText())));
      shell.json("datasets --cluster " + node.get("id").asText());
    }
  }

  @Test
  void aDetachedQueryIsWaitedForAndFetched() throws Exception {
    String id = shell.json("query shortest-paths --dataset roads --detach").get("id").asText();
    JsonNode status = shell.json("wait " + id);
    assertEquals("complete", status.get("state").asText());
    assertTrue(
        status.has("reason") && status.has("bytes_sent") && status.get("recoveries").isArray());
    assertTrue(status.get("network_bytes").asLong() > status.get("bytes_sent").asLong());
    assertTrue(status.get("disk_bytes").asLong() > 0 && status.get("cpu_seconds").asDouble() > 0);
    assertTrue(status.get("seconds").asDouble() > 0 && status.get("tuples_joined").asLong() > 0);
    assertEquals(4, status.at("/outputs/distance/rows").asInt());
    assertEquals(status, shell.json("status " + id));
    assertTrue(shell.json("queries").findValuesAsText("id").contains(id));

    shell.json("fetch " + id + " -D fetched");
    assertEquals(Roads.FROM_1, shell.sortedLines("fetched/distance.csv"));
    assertTrue(shell.json("snapshot " + id + " -D final").get("complete").asBoolean());
    assertEquals(Roads.FROM_1, shell.sortedLines("final/distance.partial.csv"));
    shell.json("drop --query " + id);
    shell.run("status " + id).expect(2, id);
  }

  @Test
  void aFactTakesThePlaceOfAFileInQueryAsInRun() throws Exception {
    shell.write("both/edge.facts", Roads.EDGES);
    shell.write("both/source.facts", "1\n");
    for (String command : List.of("query", "run")) {
      String line = command + " shortest-paths -F both --fact source(2) -D -";
      assertEquals(Roads.FROM_2, shell.run(line).expect(0).out().lines().sorted().toList(), line);
      shell.run(line + " --from source=both/source.facts").expect(2, "--from and --fact");
    }
  }

  @Test
  void factsAndFilesSupplyARelationForOneQuery() throws Exception {
    shell.json("query shortest-paths --dataset roads --fact source(2) -D by-fact");
    assertEquals(Roads.FROM_2, shell.sortedLines("by-fact/distance.csv"));
    shell.write("seeds/source.facts", "2\n");
    shell.json("query shortest-paths --dataset roads -F seeds -D by-file");
    assertEquals(Roads.FROM_2, shell.sortedLines("by-file/distance.csv"));
    shell.run("query shortest-paths --dataset roads --fact source(2,3)").expect(2, "source");
  }

  @Test
  void savedOutputsAndParquetFilesCanBeQueriedAgain() throws Exception {
    shell.write(
        "far.dl",
        """
        .decl distance(vertex: number, length: number)
        .input distance
        .decl far(vertex: number)
        .output far
        far(v) :- distance(v, d), d > 5.
        """);
    shell.json("query shortest-paths --dataset roads --save-as saved -D columns --format parquet");
    assertEquals(
        "9223372036854775807\n", shell.run("query far.dl --dataset saved -D -").expect(0).out());
    shell.json("load reread --schema far.dl --from distance=columns/*.parquet");
    assertEquals(
        "9223372036854775807\n", shell.run("query far.dl --dataset reread -D -").expect(0).out());
    shell.json("drop saved");
    shell.run("query far.dl --dataset saved").expect(2, "saved");
  }

  @Test
  void appendingAddsRowsAndNodesReadOnlyAllowedFolders() throws Exception {
    shell.json("load growing --schema shortest-paths -F roads --on-nodes");
    shell.write("more/edge.facts", "2\t5\t1\n");
    shell
        .run("load growing --schema shortest-paths -F more --append --on-nodes")
        .expect(2, "allow");
    shell.run("load growing --schema shortest-paths -F more").expect(2, "append");
    assertEquals(
        4,
        shell.json("query shortest-paths --dataset growing").at("/outputs/distance/rows").asInt());
    shell.json("load growing --schema shortest-paths -F more --append");
    long edges = edgesOf("growing").get("rows").asLong();
    long loaded = edgesOf("growing").get("loaded_rows").asLong();
    shell.json("load growing --schema shortest-paths -F more --append");
    shell.write("mixed/edge.facts", "2\t5\t1\n2\t5\t9\n2\t5\t9\n");
    shell.json("load growing --schema shortest-paths -F mixed --append");
    assertEquals(edges + 1, edgesOf("growing").get("rows").asLong(), "repeats count once");
    assertEquals(loaded + 4, edgesOf("growing").get("loaded_rows").asLong());
    assertEquals(
        5,
        shell.json("query shortest-paths --dataset growing").at("/outputs/distance/rows").asInt());
  }

  @Test
  void eachNodeReadsItsOwnFolderAndWideParquetRowsAreAsManyAsNarrowOnes() throws Exception {
    shell.json("generate graph --rows 5K --properties 2 --format parquet -D roads/wide");
    shell.json("generate graph --rows 5K --dataset narrow");
    shell.write(
        "wide.dl",
        """
        .decl edge(from: number, to: number, weight: number, property1: number, property2: number)
        .input edge(filename="edge.parquet")
        """);
    shell.json("load wide --schema wide.dl -F roads/wide --on-each-node");
    assertEquals(edgesOf("narrow").get("rows"), edgesOf("wide").get("rows"));
    assertTrue(edgesOf("wide").get("loaded_rows").asLong() >= 2 * 5000, "every node has read it");
    shell.run("load none --schema wide.dl -F roads --on-each-node").expect(2, "on node");
  }

  @Test
  void whatIsCachedCanBeListedAndDropped() throws Exception {
    shell.json("generate graph --rows 200K --dataset cached --cluster-by to");
    JsonNode outputs = shell.json("query shortest-paths --dataset cached").get("outputs");
    JsonNode index = shell.json("views cached").at("/views/0");
    assertEquals("index by column 1", index.get("description").asText());
    assertEquals("edge", index.at("/relations/0").asText());
    shell.run("views cached --drop 999999").expect(2, "no view 999999");
    assertFalse(
        shell
            .json("views cached --drop " + index.get("id"))
            .findValues("id")
            .contains(index.get("id")));
    assertEquals(
        outputs.findValues("digest"),
        shell.json("query shortest-paths --dataset cached").get("outputs").findValues("digest"));
    assertEquals(0, shell.json("views cached --drop all").get("views").size());
  }

  private static JsonNode edgesOf(String dataset) throws Exception {
    for (JsonNode listed : shell.json("datasets").get("datasets")) {
      if (listed.get("name").asText().equals(dataset)) {
        return listed.at("/relations/0");
      }
    }
    throw new AssertionError("no data set " + dataset);
  }

  @ParameterizedTest
  @CsvSource({
    "universe, lineage, LINEAGE",
    "halo-graph, components, COMPONENTS",
    "graph, shortest-paths, SHORTEST_PATHS"
  })
  void generatedDataGivesTheDirectAlgorithmsAnswer(String kind, String program, DirectSolver solver)
      throws Exception {
    shell.json("generate " + kind + " --seed 5 --rows 500k --dataset " + kind);
    assertTrue(shell.json("explain " + program + " --dataset " + kind).has("plan"));
    JsonNode outputs =
        shell.json("query " + program + " --dataset " + kind + " -D " + kind).get("outputs");
    for (Map.Entry<String, OutputDigest> expected :
        solver
            .solve(new GeneratorSpec(kind, 5, 500_000, Map.of()).sources())
            .outputs()
            .entrySet()) {
      String relation = expected.getKey();
      assertEquals(
          Digest.format(expected.getValue().digest()),
          outputs.get(relation).get("digest").asText());
      assertEquals(
          expected.getValue().rows(), shell.sortedLines(kind + "/" + relation + ".csv").size());
    }
  }

  @Test
  void anEndlessQueryIsNeverFetchedOnlyShownAndCancelled() throws Exception {
    String id = shell.json("query endless.dl --detach").get("id").asText();
    shell.run("fetch " + id + " -D early").expect(1, "only a complete query");
    JsonNode first =
        shell.until(
            "snapshot " + id + " -D early", now -> now.at("/outputs/least/rows").asInt() == 1);
    assertFalse(first.get("complete").asBoolean());
    assertTrue(
        shell.json("snapshot " + id + " -D early").get("sequence").asLong()
            >= first.get("sequence").asLong());
    assertEquals(1, shell.sortedLines("early/least.partial.csv").size());
    assertEquals("cancelled", shell.json("cancel " + id).get("state").asText());
    assertEquals(
        "cancelled", shell.run("wait " + id + " --json").expect(1).json().get("state").asText());
    shell.run("fetch " + id + " -D early").expect(1, "cancelled");
    assertFalse(Files.exists(shell.path("early/least.csv")));
  }

  @Test
  void aTimeLimitFailsTheQuery() throws Exception {
    shell.run("query endless.dl --time-limit 1s").expect(1, "time limit");
  }

  @Test
  void aBadRowLoadsNothing() throws Exception {
    shell.write("bad/edge.facts", "1\t2\t3\n".repeat(500_000) + "4\tfive\t6\n");
    shell.write("bad/source.facts", "1\n");
    shell.run("load half --schema shortest-paths -F bad").expect(2, "edge.facts:500001:2", "five");
    assertFalse(shell.json("datasets").findValuesAsText("name").contains("half"));
    shell.json("load half --schema shortest-paths -F roads");
  }

  @Test
  void whatDoesNotFitTheDataSetIsRefused() throws Exception {
    shell.run("query components --dataset rodas").expect(2, "rodas");
    shell.run("query lineage --dataset roads").expect(2, "member");
    shell.write("other.dl", ".decl edge(a: symbol, b: symbol)\n.input edge\n.output edge\n");
    shell.run("query other.dl --dataset roads").expect(2, "edge", "symbol", "number");
    shell.write("typo.dl", ".decl a(x: number)\na(y).\n");
    shell.run("query typo.dl --dataset roads").expect(2, "typo.dl:2:3", "^");
    shell.run("drop rodas").expect(2, "rodas");
    shell.run("wait 999999").expect(2, "999999");
  }

  @Test
  void anEmptyAnswerPointsAtAnEmptyInput() throws Exception {
    shell.write("hollow/edge.facts", "");
    shell.json("load hollow --schema components -F hollow");
    shell.run("query components --dataset hollow -D hollow").expect(0, "edge has no rows");
    assertEquals(List.of(), shell.sortedLines("hollow/component.csv"));
  }

  @Test
  void analystsCannotUndoEachOthersWork() throws Exception {
    Shell vera = shell.with("ACCRETE_TOKEN", shell.json("token vera").get("token").asText());
    assertEquals("vera", vera.json("query components --dataset roads").get("owner").asText());
    vera.run("drop roads").expect(2, "belongs to operator");
    shell.with("ACCRETE_TOKEN", "forged").run("datasets").expect(2, "token");
  }
}
