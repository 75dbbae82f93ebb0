package org.accrete.verification.reference;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;

/** Programs that nearly have the shape which a pass looks for, and which it must leave alone. */
class NearMissesTest {
  private static final String GRAPH =
"""
.decl edge(x: number, y: number) edge(1, 2). edge(1, 3). edge(2, 3). edge(3, 1). edge(3, 2).
.decl start(x: number) start(2).
""";

  @Test
  void aNegationThatNamesAMergedValue() {
    for (String mark : List.of("count", "min", "max")) {
      String merged = ".decl of(x: number, %s y: number) of(x, y) :- edge(x, y). ".formatted(mark);
      check(merged + "?- edge(x, _), !of(x, 1).");
      check(merged + "?- edge(z, x), edge(x, _), !of(x, z).");
      check(merged + ".error \"{x}\" :- edge(x, _), !of(x, 1).");
    }
  }

  @Test
  void aDemandForAMergedValue() {
    for (String mark : List.of("min", "max")) {
      check(
"""
.decl label(x: number, %s c: number)
label(x, x) :- edge(x, _).
label(y, c) :- label(x, c), edge(x, y).
?- start(_c), label(x, _c).
"""
              .formatted(mark));
    }
  }

  @Test
  void aConditionalWithAValueThatIsNeverInRange() {
    String excess =
        ".decl e(x: number, n: unsigned) e(x, if(y > 100, to_unsigned(y - 100), 0)) :- edge(x, y)."
            + " ";
    check(excess + "?- e(x, n), n > 5.");
    check(excess + "e(0, 7). ?- e(x, n).");
    check(excess + "?- e(x, _n), _ratio = 6 / _n.");
  }

  private static void check(String rules) {
    Example example = Example.of(GRAPH + rules, Map.of());
    IntStream.range(0, 5).forEach(seed -> PlansAgreeTest.check(example, seed));
  }
}
