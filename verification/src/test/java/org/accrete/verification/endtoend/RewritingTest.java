package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stored relations are their own indexes however they came, on real processes that are killed. */
class RewritingTest {
  private static final int ROWS = 200_000;
  private static final String PAIRS =
      "query -e \"?- n = count : { link(x, y), link(y, _) }.\" --dataset ";

  private final Shell shell;

  RewritingTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  @Test
  void appendsAreMergedThroughKillsAndTheLayoutSurvivesABackupAndASave() throws Exception {
    Files.createDirectory(shell.path("backups"));
    shell.json(
        "cluster start --dir cluster --nodes 4 --threads 1 --memory 512M --backups backups --allow"
            + " backups");
    shell.write("link.dl", ".decl link(from: number, to: number) .input link");
    load(0, "--cluster-by to");
    for (int append = 1; append <= 2; append++) {
      List<JsonNode> pids = shell.json("cluster status").findValues("pid");
      load(append * ROWS / 2, "--append");
      // The merge begins a second after the commit.
      Thread.sleep(900 + 150L * append);
      pids.subList(0, append == 1 ? 1 : 4)
          .forEach(pid ->
              ProcessHandle.of(pid.asLong())
                  .ifPresent(node -> {
                    node.destroyForcibly();
                    node.onExit().join();
                  }));
      shell.json("cluster start --dir cluster");
    }
    JsonNode link =
        shell
            .until("datasets", now -> now.findValue("segments").asInt() == 1)
            .findValue("relations")
            .get(0);
    assertEquals(2 * ROWS, link.get("rows").asInt());
    assertEquals(3 * ROWS, link.get("loaded_rows").asInt());

    shell.json("backup web " + shell.path("backups/web"));
    shell.json("restore again " + shell.path("backups/web"));
    shell.json(
        "query --dataset web --save-as saved -e \".decl link(from: number, to: number) .input link"
            + " .output link\"");
    for (String dataset : List.of("web", "again", "saved")) {
      shell.json(PAIRS + dataset + " -D " + dataset);
      assertEquals((2 * ROWS - 1) + "\n", shell.script("cat " + dataset + "/*").out());
    }
    assertEquals(
        "[[\"to\"], [\"from\"], [\"to\"]]",
        shell.json("datasets").findValues("clustered_by").toString());
  }

  @Test
  void symbolsThatOutgrowTheHeapAreClusteredAndMerged() throws Exception {
    shell.json("cluster start --dir cluster --nodes 1 --threads 2 --memory 512M");
    for (String options : List.of("", "--append")) {
      shell
          .script("seq 1000000 | sed 's/.*/&\tthe rather long name of galaxy &/' >name.facts")
          .expect(0);
      shell.json(
          "load sky -e \".decl name(id: number, text: symbol) .input name\" -F . " + options);
    }
    JsonNode merged = shell.until("datasets", now -> now.findValue("segments").asInt() == 1);
    assertEquals("[\"id\"]", merged.findValue("clustered_by").toString());
    assertEquals(1_000_000, merged.findValue("rows").asInt());
  }

  private void load(int first, String options) throws Exception {
    shell.write(
        "link.facts",
        IntStream.range(first, first + ROWS)
            .mapToObj(i -> i + "\t" + (i + 1) + "\n")
            .collect(Collectors.joining()));
    shell.json("load web --schema link.dl -F . " + options);
  }
}
