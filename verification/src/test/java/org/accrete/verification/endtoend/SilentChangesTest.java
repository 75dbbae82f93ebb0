package org.accrete.verification.endtoend;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Zeros have no sign, however they arrive, and a question says when it has merged rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SilentChangesTest {
  private static final String SCHEMA =
      """
      .decl halo, few(id: number, snapshot: number, mass: float, x: float)
      .decl speed(id: number, v: float)
      .input halo, few, speed
      """;

  @SuppressWarnings("NullAway.Init")
  private Shell shell;

  @BeforeAll
  void load(@TempDir Path folder) throws Exception {
    shell = new Shell(folder);
    shell.json("cluster start --dir cluster --nodes 2 --threads 1 --memory 1g");
    shell.write("schema.dl", SCHEMA);
    shell.write(
        "in/halo.facts",
        IntStream.range(0, 10_000)
            .mapToObj(id -> "%d\t%d\t%d\t%d.5\n".formatted(id, id % 2, id % 5000, id))
            .collect(joining()));
    shell.write("in/few.facts", "1\t0\t7\t1\n2\t0\t7\t2\n3\t1\t7\t3\n4\t1\t9\t4\n");
    shell.write("in/speed.facts", "1\t-0.00\n1\t0\n2\t-0\n3\t-1e-400\n4\t-4.5\n");
    shell.json("load box --schema schema.dl -F in");
    shell.json("load clustered --schema schema.dl -F in --cluster-by v,id");
  }

  @AfterAll
  void stop() throws Exception {
    shell.json("cluster stop");
  }

  @Test
  void negativeZeroIsZeroWhetherItIsLoadedOrSupplied() throws Exception {
    shell.write("zero.dl", ".decl speed(id: number, v: float) .input speed ?- speed(h, v), v = 0.");
    for (String source : List.of("--dataset box", "--dataset clustered", "-F in")) {
      shell.json("query zero.dl -D out " + source);
      assertEquals(List.of("1\t0", "2\t0", "3\t0"), shell.sortedLines("out/answer.csv"), source);
    }
  }

  @Test
  void quietHidesProgressButNotWhatTheAnswerMeans() throws Exception {
    String question = "?- halo(mass: m).";
    for (String command :
        List.of("query -D quiet -e '%s'", "preview answer -e '%s'", "shell <<<'%s'")) {
      shell
          .script("accrete -q " + command.formatted(question) + " --dataset box >/dev/null")
          .expect(0, "note: `answer`");
    }
  }

  /** No sketch can tell this id from a key. */
  @Test
  void anIdThatRepeatsOnceIsNotTakenForAKey() throws Exception {
    shell.write(
        "twice/halo.facts",
        IntStream.rangeClosed(0, 10_000)
            .mapToObj(row -> "%d\t%d\t7\t1\n".formatted(row % 10_000, row))
            .collect(joining()));
    shell.write("twice/few.facts", "");
    shell.write("twice/speed.facts", "0\t1\n1\t1\n");
    shell.json("load twice --schema schema.dl -F twice");
    JsonNode lookup = shell.json("query --dataset twice -e \"?- halo(id: 0, mass: m).\"");
    JsonNode join =
        shell.json("query --dataset twice -e \"?- halo(id: h, mass: m), speed(h, v).\"");
    for (JsonNode status : List.of(lookup, join)) {
      assertEquals(
          "`answer` has a row for each match, unless values repeat in `halo.id`.",
          status.get("notes").path(0).asText());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?- halo(mass: m).                                | has merged 10,000 matches into 5,000 distinct rows
          ?- halo(mass: m), m < 1000.                      | has merged 2,000 matches into 1,000 distinct rows
          ?- halo(x: _x, mass: m), _x < 5001.              | has merged 5,001 matches into 5,000 distinct rows
          ?- halo(id: _h, mass: m), speed(_h, _).          | may have merged rows
          ?- few(id: _h, mass: m), halo(id: _h).           | may have merged rows
          ?- halo(x: x).                                   |
          ?- halo(x: _x, mass: m), _x < 5000.              |
          ?- halo(id: h, mass: m), m > 10, d = log10(m).   |
          ?- halo(id: 42, mass: m).                        |
          ?- few(id: h, mass: m).                          |
          ?- few(snapshot: 1, mass: m).                    |
          ?- few(id: h, snapshot: _s), halo(id: _s, x: x). | has a row for each match, unless values repeat in `few.id`.
          ?- few(id: h), n = count : { halo(mass: 7) }.    | has a row for each match, unless values repeat in `few.id`.
          ?- halo(_, _, _, _).                             |
          .decl big(h: number, m: float) big(h, m) :- halo(id: h, mass: m), m > 9. ?- big(h, _). |
          .decl big(h: number, m: float) big(h, m) :- halo(id: h, mass: m), m > 9. ?- big(_, m). | may have merged rows
          .decl a(x: number, y: number) a(1, 2). a(2, 2). ?- a(_, y). | has merged 2 matches into 1 distinct row
          """)
  void aQuestionSaysWhenItHasMergedRows(String program, String note) throws Exception {
    JsonNode notes = shell.json("query --dataset box -e \"" + program + "\"").get("notes");
    assertEquals(
        note == null ? List.of() : List.of("`answer` " + note),
        notes.valueStream().map(each -> each.asText().split("\\. ", 2)[0]).toList());
  }
}
