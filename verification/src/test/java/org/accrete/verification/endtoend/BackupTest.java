package org.accrete.verification.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups, from one cluster of real processes to another. */
class BackupTest {
  private static final String OPTIONS = " --threads 1 --memory 512M --backups backups";
  private static final String CORNERS =
      """
      .decl value(n: number, u: unsigned, f: float, s: symbol)
      .decl empty(x: number)
      .decl flag()
      .input value, empty, flag
      .output value, empty, flag
      """;

  private final Shell first;
  private final Shell second;

  BackupTest(@TempDir Path folder) throws IOException {
    first = new Shell(folder);
    second = first.with("ACCRETE_CLUSTER", "second");
    Files.createDirectory(first.path("backups"));
  }

  @AfterEach
  void stopClusters() throws Exception {
    first.run("cluster stop");
    second.run("cluster stop");
  }

  @Test
  void aBackupOutlivesALostNodeAndIsRestoredOnAClusterOfAnotherSize() throws Exception {
    JsonNode nodes = first.json("cluster start --dir cluster --nodes 3" + OPTIONS).get("nodes");
    first.json("generate graph --rows 3M --dataset web");
    String copy = "query -e \"?- edge(x, y, w).\" -e \"?- source(s).\" --dataset ";
    JsonNode expected = first.json(copy + "web").get("outputs");

    Process backup = first.start("backup web backups/web");
    while (backup.isAlive() && parquetFiles("backups/web") == 0) {
      Thread.sleep(1);
    }
    ProcessHandle.of(nodes.get(1).get("pid").asLong()).orElseThrow().destroyForcibly();
    assertEquals(0, backup.waitFor());
    assertTrue(parquetFiles("backups/web") > 10);
    first.json("cluster stop");

    second.json("cluster start --dir second --nodes 2" + OPTIONS);
    second.json("restore copy backups/web");
    assertEquals(expected, second.json(copy + "copy").get("outputs"));
  }

  @Test
  void everyValueComesBackAndAnAlteredBackupDoesNot() throws Exception {
    first.json("cluster start --dir cluster --nodes 1" + OPTIONS);
    first.write("corners.dl", CORNERS);
    first.write("in/empty.facts", "");
    first.write("in/flag.facts", "()\n");
    Files.writeString(
        first.path("in/value.facts"),
        "-9223372036854775808\t18446744073709551615\t-0.0\tnot UTF-8: \377\n1\t0\tinf\t\n",
        ISO_8859_1);
    first.json("load corners --schema corners.dl -F in");
    String name = first.json("backup corners backups/a").at("/files/0/name").asText();
    first.json("restore copy backups/a");
    assertEquals(
        first.json("query corners.dl --dataset corners").get("outputs"),
        first.json("query corners.dl --dataset copy").get("outputs"));

    first.run("backup corners backups/a").expect(2, "is not empty");
    first.run("backup corners backups/../elsewhere").expect(2, "--backups");
    Files.createSymbolicLink(first.path("backups/link"), first.path("in"));
    first.run("backup corners backups/link/b").expect(2, "--backups");
    first.run("backup absent backups/c").expect(2, "unknown data set 'absent'");

    String manifest = Files.readString(first.path("backups/a/backup.json"));
    first.write("backups/a/backup.json", manifest.replaceFirst("(\"digest\":\").", "$1x"));
    first.run("restore bad backups/a").expect(2, name, "not those that were backed up");
    first.write("backups/a/backup.json", manifest);
    Files.delete(first.path("backups/a/" + name));
    first.run("restore bad backups/a").expect(2, name, "missing");
    Files.delete(first.path("backups/a/backup.json"));
    first.run("restore bad backups/a").expect(2, "not a complete backup");
    assertFalse(first.json("datasets").findValuesAsText("name").contains("bad"));
  }

  @Test
  void manyColumnsAndLongSymbolsAreRestoredOnASmallNode() throws Exception {
    first.json("cluster start --dir cluster --nodes 1" + OPTIONS);
    List<String> numbers = IntStream.range(0, 1000).mapToObj(String::valueOf).toList();
    first.write(
        "large.dl",
        ".decl wide(c%s: number) .decl note(text: symbol) .input wide, note"
            .formatted(String.join(": number, c", numbers)));
    first.write("in/wide.facts", String.join("\t", numbers) + "\n");
    first.write("in/note.facts", ("x".repeat(20_000) + "\n").repeat(4000));
    first.json("load large --schema large.dl -F in");
    first.json("backup large backups/large");
    // A restore checks each file's rows against their digest.
    first.json("restore copy backups/large");
  }

  private long parquetFiles(String folder) throws IOException {
    if (!Files.exists(first.path(folder))) {
      return 0;
    }
    try (Stream<Path> files = Files.list(first.path(folder))) {
      return files.filter(file -> file.toString().endsWith(".parquet")).count();
    }
  }
}
