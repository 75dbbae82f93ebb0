package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that need nothing set up. */
@Execution(CONCURRENT)
class WithoutClusterTest {
  private final Shell shell;

  WithoutClusterTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-j 2 -c -w", "--nodes 2 --threads 1 --memory 512M"})
  void runWritesTheFixpoint(String where) throws Exception {
    Roads.write(shell);
    assertEquals("", shell.run("run shortest-paths -F roads -D out " + where).expect(0).out());
    assertEquals(Roads.FROM_1, shell.sortedLines("out/distance.csv"));
  }

  @Test
  void runFollowsTheProgramsDirectives() throws Exception {
    shell.write("names.txt", "who,whom\nzoë,al\nal,bo\n");
    shell.write(
        "knows.dl",
        """
        .decl knows(who: symbol, whom: symbol)
        .input knows(filename="names.txt", delimiter=",", headers=true)
        .decl reaches(who: symbol, whom: symbol)
        .output reaches(filename="reaches.txt", delimiter=";")
        .printsize reaches
        .decl lonely(who: symbol)
        .output lonely
        reaches(a, b) :- knows(a, b).
        reaches(a, c) :- reaches(a, b), reaches(b, c).
        lonely(a) :- reaches(a, a).
        """);
    assertEquals("reaches\t3\n", shell.run("run knows.dl -j 2").expect(0).out());
    assertEquals(List.of("al;bo", "zoë;al", "zoë;bo"), shell.sortedLines("reaches.txt"));
    assertEquals(List.of(), shell.sortedLines("lonely.csv"));
  }

  @Test
  void runPrintsRowsAndTakesFacts() throws Exception {
    shell.write("roads/edge.facts", Roads.EDGES);
    String rows =
        shell.run("run shortest-paths -F roads --fact source(2) -D - -j 2").expect(0).out();
    assertEquals(Roads.FROM_2, rows.lines().sorted().toList());
    shell.run("run shortest-paths -F roads").expect(2, "roads/source.facts", "--fact");
  }

  @Test
  void aCountIsNotMixedIntoPrintedRows() throws Exception {
    shell.write("count.dl", ".decl n(x: number) .output n .printsize n n(7).");
    Shell.Result result = shell.run("run count.dl -D - -j 2").expect(0);
    assertEquals("7\n", result.out());
    assertTrue(result.err().contains("n\t1"), result.err());
  }

  @Test
  void aFailedRunWritesNothing() throws Exception {
    shell.write("grow.dl", ".decl n(x: number)\n.output n\nn(2).\nn(x * x) :- n(x).\n");
    JsonNode status =
        shell.run("run grow.dl -D out -j 2 --json").expect(1, "overflow", "x * x").json();
    assertEquals("failed", status.get("state").asText());
    assertFalse(Files.exists(shell.path("out/n.csv")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a(x) :- a(x) a(x).         | bad.dl:3:14
          a("one").                  | bad.dl:3:3
          a(y) :- a(x), x > 0.       | bad.dl:3:3
          a(x) :- a(x), !a(x).       | bad.dl:3:1
          m(x, d) :- m(x, d), d > 5. | bad.dl:3:2
          """)
  void aBadProgramIsShownWithACaret(String rule, String place) throws Exception {
    shell.write("bad.dl", ".decl a(x: number)\n.decl m(x: number, min d: number)\n" + rule + "\n");
    assertEquals("", shell.run("check bad.dl").expect(2, place, rule, "^").out());
  }

  @Test
  void theLibraryIsListedCheckedAndExplained() throws Exception {
    assertTrue(shell.json("rules").findValuesAsText("name").contains("lineage"));
    shell.write("mine.dl", shell.run("rules components").expect(0).out());
    assertEquals(new Shell.Result(0, "", ""), shell.run("check mine.dl"));
    assertTrue(shell.run("explain mine.dl").expect(0).out().contains("component"));
  }

  @Test
  void theSameSeedGeneratesTheSameFiles() throws Exception {
    shell.json("generate graph --seed 1 --rows 5k --hub 100 -D a");
    shell.json("generate graph --seed 1 --rows 5k --hub 100 -D b");
    shell.json("generate graph --seed 2 --rows 5k --hub 100 -D c");
    assertEquals(shell.sortedLines("a/edge.facts"), shell.sortedLines("b/edge.facts"));
    assertNotEquals(shell.sortedLines("a/edge.facts"), shell.sortedLines("c/edge.facts"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          qeury                                          | 2 | Did you mean query?
          query                                          | 2 | PROGRAM
          check nowhere.dl                               | 2 | no such file
          run components -F nowhere                      | 2 | no such folder
          generate galaxies -D out                       | 2 | no such kind
          generate path --hub 5 -D out                   | 2 | no option hub
          cluster start --dir new                        | 2 | --nodes
          cluster start --dir new --nodes 0              | 2 | --nodes
          cluster start --dir new --nodes 1 --memory big | 2 | not a size
          node --data d --listen 7 --coordinators a:1    | 2 | not HOST:PORT
          node --data d --listen 127.0.0.1:7 --coordinators 127.0.0.1:7 | 2 | no credentials
          datasets --cluster nowhere                     | 3 | no cluster in nowhere
          datasets --cluster 127.0.0.1:1,127.0.0.1:2     | 3 | cannot reach the cluster
          """)
  void mistakesAreExplained(String command, int exitCode, String mention) throws Exception {
    JsonNode report = shell.run(command + " --json").expect(exitCode, mention).json();
    assertEquals(exitCode, report.get("exit_code").asInt());
    assertFalse(Files.exists(shell.path("new")));
  }

  @Test
  void helpAndCompletionNeedNothing() throws Exception {
    assertTrue(shell.run("query --help").expect(0).out().contains("Examples:"));
    assertTrue(shell.run("completion").expect(0).out().contains("--nodes-per-host"));
  }
}
