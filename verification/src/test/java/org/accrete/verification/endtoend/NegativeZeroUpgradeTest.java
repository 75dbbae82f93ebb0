package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens what {@code verification/stored-formats/make-negative-zero} kept. */
class NegativeZeroUpgradeTest {
  private static final Path ARCHIVE = Path.of("stored-formats/negative-zero.tar.gz");

  /** Scans, probes by either column, a count, a negation, and a relation of one row. */
  private static final String QUESTIONS =
      """
      ?- speed(h, v).
      ?- speed(h, 0).
      ?- speed(15, v).
      ?- speed(a, v), speed(b, v), a < b.
      ?- n = count : { speed(_, _) }.
      ?- h = range(0, 30), n = count : { speed(h, _) }, !speed(h, 0).
      ?- rest(v), speed(h, v).
      ?- rest(v), v >= 0.
      """;

  /** It was saved with {@code min}, and with a row for each zero. */
  private static final String LEAST =
      ".decl least(v: float, %s id: number) .input least .output least";

  @Test
  void oldDataSetsAnswerAsAFreshLoadDoesAndOldAnswersKeepTheirBytes(@TempDir Path folder)
      throws Exception {
    Shell shell = new Shell(folder);
    shell.script("tar -xzf " + ARCHIVE.toAbsolutePath()).expect(0);
    shell.write("questions.dl", QUESTIONS);
    StoredAddress stored = StoredAddress.awaitTurn(shell);
    String address = stored.text();
    Process node =
        shell.start(
            "node --data data --threads 2 --memory 512M --allow backup --listen %s --coordinators %s"
                .formatted(address, address));
    try {
      Shell client = shell.with("ACCRETE_CLUSTER", address);
      client.until("cluster status", now -> now.get("ready").asBoolean());
      client.json("fetch 1 -D fetched");
      assertEquals(shell.sortedLines("answer/speed.csv"), shell.sortedLines("fetched/speed.csv"));

      client.json("load fresh --schema read.dl -F .");
      JsonNode fresh = client.json("query questions.dl --dataset fresh").get("outputs");
      assertEquals(
          List.of("300", "20", "1", "190", "1", "10", "20", "1"), fresh.findValuesAsText("rows"));

      client.json("restore restored backup");
      for (String dataset : List.of("plain", "saved", "by-speed", "by-id", "restored")) {
        assertEquals(
            fresh, client.json("query questions.dl --dataset " + dataset).get("outputs"), dataset);
      }

      client.json("query --dataset least -D declared -e \"%s\"".formatted(LEAST.formatted("min")));
      assertEquals(List.of("0\t1"), shell.sortedLines("declared/least.csv"));
      client
          .run("query --dataset least -e \"%s\"".formatted(LEAST.formatted("")))
          .expect(1, "told 0.0 from -0.0");
      // A file says nothing of a merged column, so it gives both rows.
      shell.write("least.facts", "-0\t2\n0\t1\n");
      shell.json("run -D from-file -e \"%s\"".formatted(LEAST.formatted("")));
      assertEquals(List.of("0\t1", "0\t2"), shell.sortedLines("from-file/least.csv"));
      shell.write("none/least.facts", "");
      client.json("load least --append -F none -e \"%s\"".formatted(LEAST.formatted("")));
      client.json("query --dataset least -D vouched -e \"%s\"".formatted(LEAST.formatted("")));
      assertEquals(List.of("0\t1", "0\t2"), shell.sortedLines("vouched/least.csv"));
    } finally {
      try (stored) {
        node.destroyForcibly().waitFor();
      }
    }
  }
}
