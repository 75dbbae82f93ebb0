package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Asking, saving, replacing and looking, as an analyst does all day. */
@Execution(CONCURRENT)
class DailyLoopTest {
  private static final String HEAVY =
      """
      .param least: float = 1
      .decl heavy(id: number) .output heavy
      heavy(h) :- halo(id: h, mass: m), m >= $least.
      .error "halo {h} has the mass {m}" :- halo(h, _, m), m < $least - 100.
      """;

  @TempDir static Path folder;
  private static Shell shell;

  @BeforeAll
  static void startCluster() throws Exception {
    shell = new Shell(folder);
    shell.write("heavy.dl", HEAVY);
    shell.write("in/halo.facts", "1\t2\t0.5\n2\t3\t10\n3\t-1\t1000\n");
    shell.json("cluster start --dir cluster --nodes 3 --threads 1 --memory 700M");
    load("sky");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    shell.json("cluster stop");
  }

  @Test
  void aQuestionNeedsNoFileAndNoDeclarations() throws Exception {
    String question = "query -e \"?- halo(id: h, mass: m), m > 99, l = log10(m).\" --dataset sky";
    assertEquals(
        "h,m,l\n3,1000,3\n", shell.run(question + " -D - --format csv --headers").expect(0).out());
    assertTrue(shell.run(question).expect(0).out().contains("3  1000  3"));
    assertEquals(3, shell.json("preview halo --dataset sky -n 2").get("total_rows").asInt());
    assertEquals(
        1, shell.json("preview heavy heavy.dl --dataset sky --param least=50").get("rows").size());
  }

  @Test
  void aPreviewThatShowsDuplicatesCountsThem() throws Exception {
    shell.write("twice/n.facts", "1\n1\n2\n");
    shell.json("load twice -e \".decl n(x: number) .input n\" -F twice");
    String shown = shell.run("preview n --dataset twice -n 2").expect(0).out();
    assertTrue(shown.contains("2 of 3 rows"), shown);
  }

  @Test
  void aRelationIsReplacedOrDroppedAloneAndRunningQueriesKeepTheOldOne() throws Exception {
    load("work");
    shell.json("query heavy.dl --dataset work --save-as work");
    shell.run("query heavy.dl --dataset work --save-as work").expect(2, "--replace");
    // The count cannot start before the long recursion has ended.
    shell.write(
        "slow.dl",
        ".decl n(max i: number) n(0). n(min(i + 1, 3000000)) :- n(i).\n"
            + "?- n(i), c = count : { heavy(h), h < i }.");
    String slow = shell.json("query slow.dl --dataset work --detach").get("id").asText();
    shell.json("query heavy.dl --dataset work --save-as work --replace --param least=50");
    assertEquals("[[\"3\"]]", shell.json("preview heavy --dataset work").get("rows").toString());
    shell.json("drop work --relation heavy");
    shell.run("drop work --relation heavy").expect(2, "only halo");
    assertEquals(
        "[[\"3000000\",\"2\"]]",
        shell.json("preview answer --query " + slow).get("rows").toString());
    assertEquals(3, shell.json("preview halo --dataset work").get("rows").size());
  }

  @Test
  void severalDataSetsAreReadTogether() throws Exception {
    load("other");
    shell.json("query heavy.dl --dataset other --save-as other");
    String both = "query --dataset sky --dataset other -D - -e \"?- heavy(h), halo(h, -1, _).\"";
    shell.run(both).expect(2, "ambiguous", "--use halo=sky");
    assertEquals("3\n", shell.run(both + " --use halo=sky").expect(0).out());
    assertEquals("3\n", shell.run(both.replace(" halo(", " other.halo(")).expect(0).out());
  }

  @Test
  void mistakesAreNamedOnce() throws Exception {
    String swapped = ".decl halo(descendant: number, id: number, mass: float) .output halo";
    shell.run("query --dataset sky -e \"" + swapped + "\"").expect(2, "as column 1 and not 2");
    shell
        .run("query heavy.dl --dataset sky --param least=105")
        .expect(1, "heavy.dl:4:1: halo 1 has the mass 0.5");
    shell.run("query heavy.dl --dataset sky --param most=1").expect(2, "parameters are: least");
    shell
        .run("query -e \"?- x = range(9007199254740990.0, 9007199254741000.0).\"")
        .expect(1, "step is too small");
    String err = shell.run("query --dataset sky -e \"?- helo(x).\"").expect(2).err();
    assertEquals(err.indexOf("error:"), err.lastIndexOf("error:"), err);
    String runaway =
        shell
            .run(
                "query --time-limit 2s -e \".decl n(max i: number) .output n n(0). n(i + 1) :-"
                    + " n(i).\"")
            .expect(1, "may never end", "n(i + 1) :- n(i).")
            .err();
    assertFalse(runaway.contains("raise"), runaway);
  }

  @Test
  void warningsAndEmptyAnswersAreExplainedWithoutChangingTheExitCode() throws Exception {
    shell.write(
        "typo.dl", ".decl a, b(x: number) .output b\na(x) :- halo(x, d, _), x > 5.\nb(x) :- a(x).");
    shell
        .run("query typo.dl --dataset sky")
        .expect(0, "warning: variable `d`", "`b` is empty", "typo.dl:2:1: a(x)");
    shell.run("check typo.dl --dataset sky").expect(0, "warning: variable `d`");
  }

  @Test
  void anInterruptedCommandSaysThatItsQueryGoesOn() throws Exception {
    shell.write("endless.dl", ".decl n(max i: number) .output n n(0). n(i + 1) :- n(i).");
    Process command = shell.start("query endless.dl");
    JsonNode listing =
        shell.until("queries", all -> all.findValuesAsText("program").contains("endless.dl"));
    String id =
        listing.findParents("program").stream()
            .filter(query -> query.get("program").asText().equals("endless.dl"))
            .findFirst()
            .orElseThrow()
            .get("id")
            .asText();
    shell.until("status " + id, status -> status.get("seconds").asDouble() > 2);
    command.destroy();
    command.waitFor();
    assertEquals("cancelled", shell.json("cancel " + id).get("state").asText());
    try (Stream<Path> logs = Files.list(folder)) {
      Path log =
          logs.filter(file -> file.getFileName().toString().startsWith("log"))
              .findFirst()
              .orElseThrow();
      assertTrue(Files.readString(log).contains("accrete cancel " + id));
    }
  }

  @Test
  void theShellKeepsWhatCompilesAndAnswersQuestions() throws Exception {
    String script =
        """
        .decl later(from: number,
                    to: number)
        later(a, b) :- halo(id: a, descendant: b), b > 0.
        later(a, c) :- later(a, b), latter(b, c).
        later(a, c) :-
          later(a, b), later(b, c).
        ?- later(1, last), halo(id: last, descendant: -1).
        \\save later kept
        \\forget later
        later(7, 8).
        later
        """;
    String out = shell.run("shell --dataset sky", script).expect(2, "did you mean `later`").out();
    assertTrue(out.contains("last\n3\n") && out.contains("from  to\n7     8\n"), out);
    assertEquals(3, shell.json("preview later --dataset kept").get("total_rows").asInt());
  }

  @Test
  void theShellRefusesStatementsThatShareAnEntryWithAQuestion() throws Exception {
    shell.run("shell", ".decl a(x: number)\na(41). ?- a(x).\n").expect(2, "an entry of its own");
  }

  @Test
  void aRelationsNameInTheShellGivesWhatAQuestionWould() throws Exception {
    shell
        .script(
            """
            load() { echo $1 >n.facts; shift; accrete load "$@" -e '.decl n(x: number) .input n' -F .; }
            load 1 first && load 2 second &&
              accrete query -e '?- n(x).' --dataset first --save-as first && load 1 first --append
            """)
        .expect(0);
    String other = ".decl n(x: number)\n.input n(dataset=\"first\")\nn\n";
    assertTrue(shell.run("shell --dataset second", other).expect(0).out().startsWith("x\n1\n("));
    assertTrue(shell.run("shell --dataset first", "n\n").expect(0).out().startsWith("x\n1\n("));
    shell.run("shell --dataset first", "answer\n").expect(2, "stale");
    shell.run("preview answer --dataset first").expect(0, "answer is stale");
  }

  @Test
  void theShellKeepsTheChecksOfRelationsThatAQuestionDoesNotRead() throws Exception {
    shell.write("checked/a.facts", "1\n9\n");
    shell.write("checked/b.facts", "1\n");
    shell.json("load checked -F checked -e \".decl a(x: number) .decl b(x: number) .input a, b\"");
    String script = ".error \"{x} is not in b\" :- a(x), !b(x).\n?- a(x).\n";
    for (String inputs :
        List.of("", ".decl b(x: number) .decl absent(x: number) .input b, absent\n")) {
      String printed = shell.run("shell --dataset checked", inputs + script).toString();
      assertTrue(printed.contains("9 is not in b"), printed);
    }
  }

  @Test
  void aFactIsNotRoundedIntoAFloat() throws Exception {
    String query = "query -D - -e \".decl r(x: float) .output r\" --fact \"r(%d)\"";
    shell.run(query.formatted(1L << 53)).expect(0);
    shell.run(query.formatted((1L << 53) + 1)).expect(2, "too many digits");
  }

  @Test
  void theShellSaysWhatItCannotForget() throws Exception {
    String script = ".decl a(x: number)\n.decl b(x: number)\na(1). b(2).\n\\forget a\n";
    shell.run("shell", script).expect(2, "a still has rules or facts");
  }

  @Test
  void aBlankLineEndsNoRuleInAScript() throws Exception {
    String script = ".decl a(x: number)\n.decl b(x: number)\na(1).\nb(x) :-\n\n  a(x).\nb\n";
    assertTrue(shell.run("shell", script).expect(0).out().contains("x\n1\n"));
  }

  private static void load(String dataset) throws Exception {
    shell.json(
        "load "
            + dataset
            + " -F in -e \".decl halo(id: number, descendant: number, mass: float) .input halo\"");
  }
}
