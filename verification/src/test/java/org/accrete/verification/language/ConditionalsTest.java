package org.accrete.verification.language;

import static org.accrete.verification.language.OrderTest.rows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.ProgramError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code if} and {@code pi} mean, by answers for {@link OrderTest}'s haloes. */
final class ConditionalsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      textBlock =
          """
          if(count : { halo(_, _, _, h) } > 0, mean p : { halo(_, _, p, h) }, 0) | 3,0 4,4.5 7,3
          if(_s > 0, median p : { halo(_, _, p, h) }, -1) | 3,-1 4,4.5 7,3
          if(_s = 0, -1, max p : { halo(_, _, p, h) }) | 3,-1 4,7 7,3
          if(_s = 1, -1, max p : { halo(_, _, p, h) }) | 4,-1 7,3
          if(_s = 0, "none", min to_string(p) : { halo(p, _, _, h) }) | 3,none 4,1 7,5
          if(_s > 0, sum 60 / _s : { halo(_, _, _, 4) }, 0) | 3,0 4,120 7,60
          if(_s > 0, range(2 / _s, 3), 0) | 3,0 4,2 7,1 7,2
          if(_s > 0, range(0, _s), 9) | 3,9 4,0 7,0 7,1
          if((_s > 0, max p : { halo(_, _, p, h) } > 5), 1, 0) | 3,0 4,1 7,0
          if((_s = 0; max p : { halo(_, _, p, h) } > 5), 1, 0) | 3,1 4,1 7,0
          if(_s > 0, if(2 / _s = 1, 8, min p : { halo(p, 0, _, h) }), 9) | 3,9 4,1 7,8
          sum if(t > 0, max q : { halo(q, _, _, p) }, 100) : { halo(p, t, _, h) } | 3,0 4,200 7,6
          """)
  void theValueThatIsNotChosenLosesNoRowAndCannotFail(String value, String expected) {
    assertEquals(expected, rows("?- halo(h, _s, _, -1), x = " + value + " order by h."));
  }

  @Test
  void manyConditionalAggregatesDoNotMultiplyTheCases() {
    String means =
        IntStream.range(0, 12)
            .mapToObj("if(_s > 0, mean p + %d : { halo(_, _, p, h) }, 1)"::formatted)
            .collect(Collectors.joining(" + "));
    assertEquals("3,12 4,120 7,102", rows("?- halo(h, _s, _, -1), x = " + means + " order by h."));
  }

  @Test
  void aWitnessCannotComeFromAValueThatMayNotBeChosen() {
    assertRefused(
        "witness `y` is unbound", "?- e(x, _), w = if(x > 0, min v : { e(y, v) }, 0), y > 0.");
  }

  @Test
  void aTestThatDoesNotChooseAFailedValueGuardsItWhateverElseTheRuleHas() {
    String rule =
        "?- halo(_, d, _, _), _q = 2 / d, if(d = 0, 0, _q) > 0, n = count : { halo(_, _q, _, _) }";
    for (int counts : List.of(0, 3)) {
      assertEquals(
          "1,1 2,2",
          rows(rule + ", count : { halo(1, _, _, _) } > 0".repeat(counts) + " order by d."));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          angle(i, _a), abs(_a) = pi, turn = 2 * pi | 2,6.283185307179586
          pi = 3.14 | 3.14
          angle(i, _a), !(_a != pi) | 2
          angle(i, _a), _a = pi, !angle(1, pi) | 2
          angle(i, _), !angle(i, pi) | 1
          n = count : { angle(_, a), a = pi } | 1
          angle(i, _), (i = 1; $half = pi) | 1
          angle(1, pi), twice = 2 * pi | 0.5,1
          pi = 3.0, twice = 2 * pi | 3,6
          angle(_i, 0.5), pi = _i + 1 | 2
          """)
  void piIsTheConstantUnlessTheRulePlainlyBindsIt(String body, String expected) {
    assertEquals(
        expected,
        rows(
            ".param half: float = 0.5 .decl angle(i: number, a: float) angle(1, $half). angle(2,"
                + " pi). ?- "
                + body
                + "."));
  }

  @Test
  void aRuleThatCouldMeanEitherPiIsRefused() {
    assertRefused("`pi` could be the constant", "e(i, 2 * pi) :- e(i, a), pi = abs(a).");
    assertRefused("`pi` could be the constant", "e(i, 0) :- e(i, pi).");
    assertRefused("`pi` could be the constant", "?- e(i, _z), pi = abs(_z).");
    assertRefused("`pi` could be the constant", "?- n = count : { e(_, z), -z = pi, pi < 2 }.");
    assertRefused("`pi` could be the constant", "e(i, pi) :- e(i, z), abs(z) = pi.");
  }

  private static void assertRefused(String reason, String rule) {
    String message =
        assertThrows(
                ProgramError.class,
                () -> Compiler.compile("p.dl", ".decl e(x: number, y: float) " + rule))
            .getMessage();
    assertTrue(message.contains(reason), message);
  }
}
