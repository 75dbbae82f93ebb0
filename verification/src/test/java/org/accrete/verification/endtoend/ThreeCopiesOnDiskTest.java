package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The copies of loaded and saved data, as files of real processes. */
class ThreeCopiesOnDiskTest {
  private static final String START = "cluster start --dir cluster --threads 1 --memory 448M";
  private static final String CHECKSUM =
      "query --dataset web -e \"?- s = sum ((x bxor y bxor w) band 65535) : edge(x, y, w).\"";

  private final Shell shell;

  ThreeCopiesOnDiskTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  @Test
  void oneRackIsDestroyedAndAnotherCopyOverwritten() throws Exception {
    shell.json(START + " --nodes 6 --hosts-per-rack 2");
    shell.json("generate graph --rows 300k --dataset web");
    JsonNode status = awaitEveryCopy();
    assertTrue(shell.run("cluster status").out().contains("Loaded and saved data is on 3."));
    Map<String, List<JsonNode>> parts = holdersByPart(status);
    // The load's blocks, which are the first two tables, are deleted soon after its commit.
    for (int tries = 0;
        tries < 100 && parts.keySet().stream().anyMatch(name -> name.matches("[12]-.*"));
        tries++) {
      Thread.sleep(100);
      parts = holdersByPart(status);
    }
    for (List<JsonNode> holders : parts.values()) {
      assertEquals(
          List.of("rack0", "rack1", "rack2"),
          holders.stream().map(node -> node.get("rack").asText()).sorted().toList());
    }
    JsonNode expected = shell.json(CHECKSUM).get("outputs");

    for (JsonNode node : status.get("nodes")) {
      if (node.get("rack").asText().equals("rack2")) {
        ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
      }
    }
    for (Map.Entry<String, List<JsonNode>> part : parts.entrySet()) {
      for (JsonNode node : part.getValue()) {
        if (node.get("rack").asText().equals("rack0")) {
          Path file = partsOf(node).resolve(part.getKey());
          Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
        }
      }
    }
    assertEquals(expected, shell.json(CHECKSUM).get("outputs"));
  }

  @Test
  void aClusterWithTwoCopiesGainsTheThird() throws Exception {
    shell.run(START + " --nodes 4 --copies 1").expect(2, "--copies takes a number from 2 to 5");
    shell.json(START + " --nodes 4 --copies 2");
    shell.json("generate graph --rows 300k --dataset web");
    shell.json("query shortest-paths --dataset web --save-as paths");
    shell.json("cluster stop");
    shell.json("cluster start --dir cluster --copies 3");

    JsonNode status = awaitEveryCopy();
    assertEquals(3, status.get("copies").asInt());
    long stored =
        shell.json("datasets").get("datasets").findValues("relations").stream()
            .flatMap(relations -> relations.findValues("bytes").stream())
            .mapToLong(JsonNode::asLong)
            .sum();
    long thrice = 0;
    for (Map.Entry<String, List<JsonNode>> part : holdersByPart(status).entrySet()) {
      if (part.getValue().size() >= 3) {
        thrice += Files.size(partsOf(part.getValue().getFirst()).resolve(part.getKey()));
      }
    }
    assertEquals(stored, thrice);
  }

  private JsonNode awaitEveryCopy() throws IOException, InterruptedException {
    return shell.until(
        "cluster status",
        now -> !now.get("degraded").asBoolean() && now.get("moving").asInt() == 0);
  }

  private static Map<String, List<JsonNode>> holdersByPart(JsonNode status) throws IOException {
    Map<String, List<JsonNode>> holders = new TreeMap<>();
    for (JsonNode node : status.get("nodes")) {
      try (Stream<Path> files = Files.list(partsOf(node))) {
        files.forEach(file ->
            holders
                .computeIfAbsent(file.getFileName().toString(), _ -> new ArrayList<>())
                .add(node));
      }
    }
    return holders;
  }

  private static Path partsOf(JsonNode node) {
    return Path.of(node.get("data_dir").asText(), "store", "parts");
  }
}
