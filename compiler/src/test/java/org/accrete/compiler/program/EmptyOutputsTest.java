package org.accrete.compiler.program;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.accrete.compiler.Compiler;
import org.junit.jupiter.api.Test;

final class EmptyOutputsTest {
  private static final Program PROGRAM =
      Compiler.compile(
          "p.dl",
          """
          .decl halo, heavy, start, reach, out(x: number) .input halo .output out
          heavy(x) :- halo(x), x > 9.
          start(x) :- heavy(x), x < 5.
          reach(x) :- start(x).
          reach(x) :- reach(y), halo(x), x < y.
          out(x) :- reach(x), halo(x + 1).
          """);

  @Test
  void anOutputWithRowsNeedsNoExplaining() {
    assertEquals(
        List.of(), EmptyOutputs.explain(PROGRAM, Set.of("halo"), Map.of("out", 1L, "start", 0L)));
  }

  @Test
  void anEmptyInputIsBlamedEvenIfNothingBetweenWasCounted() {
    assertEquals(
        List.of("`out` is empty. The input halo has no rows."),
        EmptyOutputs.explain(PROGRAM, Set.of(), Map.of("out", 0L)));
  }

  @Test
  void theFirstRuleWhoseRelationsAllHaveRowsIsBlamed() {
    assertEquals(
        List.of("3"), blamedLines(Map.of("heavy", 2L, "start", 0L, "reach", 0L, "out", 0L)));
    assertEquals(List.of("2"), blamedLines(Map.of("heavy", 0L, "out", 0L)));
    assertEquals(List.of("6"), blamedLines(Map.of("reach", 3L, "out", 0L)));
  }

  @Test
  void rulesThatWereFoldedIntoTheirReaderAreNamedWithIt() {
    assertEquals(List.of("2", "3"), blamedLines(Map.of("reach", 0L, "out", 0L)));
  }

  private static List<String> blamedLines(Map<String, Long> counted) {
    String note = EmptyOutputs.explain(PROGRAM, Set.of("halo"), counted).getFirst();
    return Pattern.compile("p\\.dl:(\\d+)")
        .matcher(note)
        .results()
        .map(found -> found.group(1))
        .toList();
  }
}
