package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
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
        assertRenewed(client, "box");
        assertRenewed(client, "copy");
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private static void assertRenewed(Shell client, String dataset) throws Exception {
    client.run("refresh " + dataset).expect(1, "renamed was not refreshed", "has no column `a`");
    client.json("drop " + dataset + " --relation renamed");
    client.json("load " + dataset + " --schema later.dl -F more --append");
    assertEquals("[\"waiting\"]", client.json("refresh " + dataset).get("refreshed").toString());

    client.json("query read.dl -D " + dataset + " --dataset " + dataset);
    assertEquals(List.of("1"), client.sortedLines(dataset + "/waiting.csv"));
    assertEquals(List.of("1", "5"), client.sortedLines(dataset + "/missed.csv"));
  }
}
