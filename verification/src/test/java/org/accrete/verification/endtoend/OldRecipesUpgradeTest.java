package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Path;
import java.util.List;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens what {@code verification/stored-formats/make-old-recipes} kept. */
class OldRecipesUpgradeTest {
  private static final Path ARCHIVE = Path.of("stored-formats/old-recipes.tar.gz");

  @Test
  void whatWasWrongIsStaleAndWhatWasMissingIsAwaited(@TempDir Path folder) throws Exception {
    Shell shell = new Shell(folder).with("ARCHIVE", ARCHIVE.toAbsolutePath().toString());
    shell.script("tar -xzf \"$ARCHIVE\"").expect(0);
    shell.write("later.dl", ".decl later(x: number) .input later");
    shell.write("more/later.facts", "2\n");
    shell.write("read.dl", ".output waiting, missed");
    try (StoredAddress stored = StoredAddress.awaitTurn(shell)) {
      Process node =
          shell.start(
              "node --data data --threads 1 --memory 512M --allow . --listen %1$s --coordinators %1$s"
                  .formatted(stored.text()));
      try {
        Shell client = shell.with("ACCRETE_CLUSTER", stored.text());
        client.until("cluster status", now -> now.get("ready").asBoolean());
        client.json("restore copy backup");
        for (String dataset : List.of("box", "copy")) {
          assertEquals(List.of("missed", "renamed"), stale(client, dataset));
          client.json("load " + dataset + " --schema later.dl -F more --append");
          assertEquals(List.of("missed", "renamed", "waiting"), stale(client, dataset));
        }
        assertRenewed(client);
        assertSavedAgain(client);
        assertWrongAnswersAreKnown(client);
        assertFaultyTextsAreKnown(client);
        ExpectedFailure.of(
            "bugs/wrong-saves-stay-current.md",
            "included the wrong file",
            () -> assertEquals(List.of("o"), stale(client, "linked"), "included the wrong file"));
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private static List<String> stale(Shell client, String dataset) throws Exception {
    return client
        .json("describe " + dataset)
        .get("dataset")
        .get("relations")
        .findParents("stale")
        .stream()
        .filter(relation -> relation.get("stale").asBoolean())
        .map(relation -> relation.get("name").asText())
        .toList();
  }

  private static void assertRenewed(Shell client) throws Exception {
    client.run("refresh box").expect(1, "renamed was not refreshed", "has no column `a`");
    client.json("drop box --relation renamed");
    assertRows(client, "box");
    client.json("load box --schema later.dl -F more --append");
    assertEquals("[\"waiting\"]", client.json("refresh box").get("refreshed").toString());
    assertRows(client, "box");
  }

  /** The backup does not say whether rows were appended, so the user must choose to renew. */
  private static void assertSavedAgain(Shell client) throws Exception {
    client.json("drop copy --relation renamed");
    saveAgain(client, "copy", "does not say whether rows were appended");
    assertRows(client, "copy");
  }

  private static void saveAgain(Shell client, String dataset, String reason) throws Exception {
    Shell.Result skipped = client.run("refresh " + dataset).expect(1, reason);
    for (String command :
        skipped.err().lines().filter(line -> line.strip().startsWith("accrete query")).toList()) {
      client.script(command).expect(0);
    }
    assertEquals(List.of(), stale(client, dataset));
  }

  private static void assertFaultyTextsAreKnown(Shell client) throws Exception {
    client.json("query merger-rates --param bin_width=1 --dataset trees -D fresh");
    List<String> fresh = client.sortedLines("fresh/merger_rate.csv");
    for (String dataset : List.of("library", "library@paper", "own")) {
      assertEquals(List.of("merger_rate"), stale(client, dataset));
      assertNotEquals(fresh, rows(client, dataset, "merger_rate"));
    }
    client.json("refresh library");
    saveAgain(client, "own", "until it has been saved again");
    assertEquals(fresh, rows(client, "library", "merger_rate"));
    assertEquals(fresh, rows(client, "own", "merger_rate"));
    assertEquals(List.of(), stale(client, "library"));

    assertEquals(List.of("1"), rows(client, "twice", "o"));
    client.json("refresh twice");
    assertEquals(List.of("3"), rows(client, "twice", "o"));
  }

  private static List<String> rows(Shell client, String dataset, String relation) throws Exception {
    client.json("query -e \".output %s\" -D rows --dataset %s".formatted(relation, dataset));
    return client.sortedLines("rows/" + relation + ".csv");
  }

  private static void assertWrongAnswersAreKnown(Shell client) throws Exception {
    client
        .run("why " + client.sortedLines("wrong-query").getFirst() + " hub(1)")
        .expect(1, "wrong rows of hub");
    client.run("why " + client.sortedLines("right-query").getFirst() + " tail(1)").expect(0);
    assertEquals(List.of("big", "hub"), stale(client, "graph"));
    assertEquals("[\"hub\",\"big\"]", client.json("refresh graph").get("refreshed").toString());
    client.json("query -e \".output big\" -D graph --dataset graph");
    assertEquals(List.of("1"), client.sortedLines("graph/big.csv"));
    assertEquals(List.of(), stale(client, "graph"));
    assertEquals(List.of("big", "hub"), stale(client, "graph@paper"));
  }

  private static void assertRows(Shell client, String dataset) throws Exception {
    client.json("query read.dl -D " + dataset + " --dataset " + dataset);
    assertEquals(List.of("1"), client.sortedLines(dataset + "/waiting.csv"));
    assertEquals(List.of("1", "5"), client.sortedLines(dataset + "/missed.csv"));
  }
}
