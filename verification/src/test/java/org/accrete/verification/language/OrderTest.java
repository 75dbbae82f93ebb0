package org.accrete.verification.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.cli.Accrete;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs ordered questions from text to rows. The statistics that it expects are numpy's. */
final class OrderTest {
  private static final String HALOES =
      """
      .decl halo(id: number, snapshot: number, mass: float, descendant: number)
      halo(1, 0, 2, 4). halo(2, 0, 7, 4). halo(3, 0, 7, -1). halo(6, 0, 1, 5).
      halo(4, 1, 9, -1). halo(5, 1, 3, 7). halo(7, 2, 4, -1).
      """;

  @Test
  void tiesAreBrokenByTheOtherColumnsAndLimitsAreForEachGroup() {
    assertEquals("4,9 2,7 3,7", rows("?- halo(id: h, mass: m) order by m desc limit 3."));
    assertEquals(
        "4,1,9 2,0,7 7,2,4",
        rows(".param k: number = 1 ?- halo(h, s, m, _) order by m desc limit $k per s."));
    assertEquals(
        "7,2 4,1 3,0", rows("?- halo(id: h, snapshot: s, descendant:-1) order by h desc per s."));
  }

  @Test
  void aLimitThatRemovesNoRowChangesNoOrder() {
    for (String order : List.of("s desc, m desc", "m desc", "h, s desc")) {
      String question = "?- halo(h, s, m, _) order by " + order;
      assertEquals(rows(question + " limit 99 per s."), rows(question + " per s."));
    }
  }

  @Test
  void statisticsCountEveryMatchAndSkipGroupsThatAreTooSmall() {
    assertEquals(
        "0,1.48,4.5 1,3.96,6 2,4,4",
        rows(
            "?- s = range(0, 4), a = quantile(0.16) m : halo(_, s, m, _), b = median m : halo(_, s,"
                + " m, _) order by s."));
    assertEquals(
        "0,3.2015621187164243 1,4.242640687119285",
        rows("?- s = range(0, 4), d = stddev m : halo(_, s, m, _) order by s."));
  }

  @Test
  void aDeviationLosesNothingToALargeMean() {
    assertEquals(
        "1", rows("?- d = stddev x : { x = range(9223372036854775801, 9223372036854775804) }."));
  }

  @Test
  void aQuantileBesideAnInfinityIsInfinite() {
    assertEquals(
        "-inf,0",
        rows(
            "?- a = quantile(0.4) log(x) : { x = range(0, 3) }, b = median log(x) : { x = range(0,"
                + " 3) }."));
  }

  @Test
  void aConditionalFailsOnlyInTheValueThatItChooses() {
    assertEquals(
        "0,-1 1,6 2,-1",
        rows("?- x = range(0, 3), y = if((x != 0, !(6 / x = 3)), 6 / x, -1) order by x."));
  }

  @Test
  void theNewWordsCanStillBeVariables() {
    assertEquals("6.283185307179586", rows("?- x = 2 * pi."));
    assertEquals(
        "3,2,1,1,1",
        rows("?- pi = 3, median = pi - 1, limit = median - 1, order = limit, stddev = order."));
  }

  @Test
  void aFileOfManyPagesIsInOrder(@TempDir Path out) throws IOException {
    run(
        ".decl r(x: symbol) .output r(order=\"x desc\") r(to_string(x)) :- x = range(0, 300000).",
        out.toString());
    assertIterableEquals(
        IntStream.range(0, 300_000)
            .mapToObj(Integer::toString)
            .sorted(Comparator.reverseOrder())
            .toList(),
        Files.readAllLines(out.resolve("r.csv")));
  }

  static String rows(String question) {
    return run(HALOES + question, "-").strip().replace('\t', ',').replace('\n', ' ');
  }

  private static String run(String program, String output) {
    ByteArrayOutputStream said = new ByteArrayOutputStream();
    ByteArrayOutputStream notes = new ByteArrayOutputStream();
    int exit =
        Accrete.run(
            new PrintStream(said, true, UTF_8),
            new PrintStream(notes, true, UTF_8),
            "run",
            "-e",
            program,
            "-D=" + output,
            "-j=2",
            "-qw");
    assertEquals(0, exit, notes.toString(UTF_8));
    return said.toString(UTF_8);
  }
}
