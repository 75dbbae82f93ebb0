package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers worked out by hand, for what clingo cannot express: 64 bits, floats, text and faults. */
final class ReferenceEvaluatorTest {
  private static final String FAULT = "fault";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          number   | -7 / 2                          | -3
          number   | -7 % 2                          | -1
          number   | 9223372036854775807 + 1         | fault
          number   | (-9223372036854775807 - 1) / -1 | fault
          number   | 1 / 0                           | fault
          number   | (-2) ^ 63                       | -9223372036854775808
          number   | 2 ^ 63                          | fault
          number   | (-1) ^ 1001                     | -1
          number   | 2 ^ (-1)                        | 0
          number   | (-8) bshr 1                     | -4
          number   | (-1) bshru 60                   | 15
          number   | 1 bshl 65                       | 2
          unsigned | bnot 0u                         | 18446744073709551615
          unsigned | 1u - 2u                         | fault
          unsigned | to_unsigned(-1)                 | fault
          number   | to_number(-2.9)                 | -2
          number   | to_number("x")                  | fault
          float    | min(0.0, round(-0.3))           | 0.0
          float    | 1.0 / 0.0                       | fault
          number   | strlen("é")                     | 2
          symbol   | substr("halo", 1, 9)            | alo
          symbol   | max("\uFF5E", "\uD83C\uDF0C")   | \uD83C\uDF0C
          """)
  void computes(String type, String expression, String expected) {
    assertEquals(expected, answer(".decl out(x: %s) out(%s).".formatted(type, expression)));
  }

  @Test
  void sumsFloatsExactly() {
    assertEquals(
        "1.0",
        answer(
            """
            .decl f(x: float) f(10000000000000000.0). f(1.0). f(-10000000000000000.0).
            .decl out(x: float) out(s) :- s = sum x : { f(x) }.\
            """));
  }

  @Test
  void forgivesAFaultOnAValueThatImproves() {
    assertEquals(
        "1 2",
        answer(
            """
            .decl d(v: number, min n: number) d(0, 9223372036854775807). d(5, 0).
            d(0, n + 1) :- d(5, n).
            d(1, n + 1) :- d(0, n).
            .decl out(x: number) out(n) :- d(v, n), v < 5.\
            """));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a(x), y = 6 / x                             | fault
          a(x), y = 6 / x, x != 0                     | 3
          a(x), y = 6 / x, y > 100                    | fault
          a(x), y = 6 / x, !a(x + 2)                  | 3
          a(x), y = 6 / x, a(x - 2)                   | 3
          a(x), y = sum 6 / x : { a(_) }              | fault
          a(x), y = sum 6 / x : { a(_) }, x > 0       | 6
          """)
  void countsAFaultOnlyIfTheRestOfTheRuleHolds(String body, String expected) {
    assertEquals(
        expected,
        answer(
            ".decl a(x: number) a(0). a(2). .decl out(y: number) out(y) :- %s.".formatted(body)));
  }

  @Test
  void givesUpOnAnEndlessRecursion() {
    assertThrows(
        Undecided.class, () -> answer(".decl out(x: number) out(0). out(x + 1) :- out(x)."));
  }

  private static String answer(String program) {
    return Example.of(program + "\n.output out", Map.of()).expected()
            instanceof Outcome.Fixpoint(var relations)
        ? String.join(
            " ",
            relations.getOrDefault("out", Set.of()).stream()
                .map(List::getFirst)
                .sorted()
                .map(Value::toString)
                .toList())
        : FAULT;
  }
}
