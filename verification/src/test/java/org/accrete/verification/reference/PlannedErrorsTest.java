package org.accrete.verification.reference;

import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.lowering.ErrorCheck;
import org.accrete.compiler.planner.lowering.ProgramLowering;
import org.accrete.compiler.program.Program;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;

/**
 * Whether a query fails never depends on its plan. Each of these once completed under some plan.
 */
final class PlannedErrorsTest {
  private static final PlannerThresholds EVERY_REWRITE = new PlannerThresholds(0, 999, 0, 0, 10, 2);

  @Test
  void inALinkThatComponentsFollowOnlyOneWay() {
    assertFails(
        """
        .decl e(x: number, y: number, w: number)
        .decl l(x: number, min c: number) .output l
        e(1, 5, 0). e(5, 6, 1). l(5, 5).
        l(y, c) :- l(x, c), e(x, y, w), 10 / w > 0.
        l(x, c) :- l(y, c), e(x, y, w), 10 / w > 0.
        """,
        Map.of());
  }

  @Test
  void inTheGuardOfTheSecondRuleOfACount() {
    List<List<Value>> members = rows(2_400, at -> row(at / 12, at % 12, at / 240 * 12 + at % 12));
    members.addAll(rows(20, at -> row(1_000 + at, 5, 905)));
    members.addAll(rows(20, at -> row(1_000 + at, 3, 903)));
    List<List<Value>> masses = rows(120, at -> row(at, 1));
    masses.addAll(List.of(row(905, 0), row(903, 1)));
    assertFails(
        """
        .decl m(p: number, s: number, h: number) .decl seed(h: number) .decl mass(h: number, k: number)
        .input m, seed, mass
        .decl traced(h: number) .printsize traced
        .decl shared(later: number, earlier: number, count p: number)
        traced(h) :- seed(h).
        traced(a) :- shared(_, a, n), n >= 10.
        shared(h, a, p) :- traced(h), mass(h, k), 100 / k > 0, m(p, s, h), m(p, s - 1, a).
        shared(h, a, p) :- traced(h), mass(h, k), 100 / k > 0, m(p, s, h), !m(p, s - 1, _), m(p, s - 2, a).
        """,
        Map.of(
            "m", members, "mass", masses, "seed", rows(5, at -> row(at == 4 ? 905 : at * 12 + 11))),
        new PlannerThresholds(0, 999, 0, 0, 500, 2));
  }

  @Test
  void inOneOfTwoRulesThatBeginAlike() {
    for (String unlucky : List.of("big1", "big2")) {
      Map<String, List<List<Value>>> inputs = new TreeMap<>();
      inputs.put("a", rows(41, at -> at < 40 ? row(at, 1) : row(999, 0)));
      inputs.put("b", rows(41, at -> at < 40 ? row(at, at) : row(999, 999)));
      for (String big : List.of("big1", "big2")) {
        inputs.put(
            big, rows(2_400, at -> row(at == 0 && big.equals(unlucky) ? 999 : at % 100, at)));
      }
      assertFails(
          """
          .decl a, b, big1, big2(x: number, y: number) .input a, b, big1, big2
          .decl o(z: number) .printsize o
          o(z) :- a(x, k), b(x, y), 10 / k > 0, big1(y, z).
          o(z) :- a(x, k), b(x, y), 10 / k > 0, big2(y, z).
          """,
          inputs,
          new PlannerThresholds(0, 999, 0, 0, 500, 2));
    }
  }

  @Test
  void inARelationThatAnEmptyOneCutsOffFromTheAnswer() {
    for (String none : List.of("", "none(x) :- e(x), !e(x).")) {
      assertFails(
          """
          .decl e, none, a, b, o(x: number) .output o
          e(0). e(1).
          a(x) :- e(x).
          a(x) :- b(x), none(x).
          b(10 / x) :- a(x).
          o(x) :- a(x).
          """
              + none,
          Map.of());
    }
  }

  @Test
  void theMessageOfAnAssertionAlwaysHasItsValues() {
    for (int rows = 1; rows < 40; rows++) {
      Program program =
          Compiler.compile("p.dl", ".error \"{x} is bad\" :- x = range(0, %d).".formatted(rows));
      NextAction end = new InterpretedQuery(1, EVERY_REWRITE, new Random(1)).run(program, 0);
      String reason = assertInstanceOf(NextAction.Fail.class, end).reason();
      assertTrue(reason.matches(".* \\d+ is bad.*"), reason);
    }
  }

  @Test
  void inTheGroupOfACountOrASum() {
    for (String aggregate : List.of("count", "sum 1")) {
      for (String rows : List.of("", "b(1, 1).", "b(1, 1). b(2, 1).")) {
        assertFails(
            """
            .decl a, b(x: number, y: number) .decl big(x: number) .output big
            a(1, 0). a(2, 1). a(3, 0).
            big(x) :- a(x, y), k = x / y, %s : { b(k, _) } > 5. %s
            """
                .formatted(aggregate, rows),
            Map.of());
      }
    }
  }

  @Test
  void inAValueThatIsNotTheBestOverAnUnusedColumn() {
    assertFails(
        """
        .decl e(x: number, y: number)
        .decl a(source: number, x: number, min v: number)
        .decl b(x: number, min v: number) .output b
        e(1, 2). e(2, 3). a(1, 1, 9223372036854775807). a(2, 1, 0).
        a(s, y, v) :- a(s, x, v), e(x, y), b(x, _).
        b(x, v + 1) :- a(_, x, v).
        """,
        Map.of());
  }

  @Test
  void inARelationThatOnlyADeadRuleOfComponentsReads() {
    assertFails(
        """
        .decl e, more(x: number, y: number) .decl allowed(x: number)
        .decl l(x: number, min c: number) .output l
        e(1, 2). e(2, 3). e(0, 1).
        more(x, y) :- e(x, y), 1 = 2.
        allowed(6 / x) :- e(x, _).
        l(x, x), l(y, y) :- e(x, y).
        l(y, c) :- l(x, c), (e(x, y); e(y, x)).
        l(y, c) :- l(x, c), (more(x, y); more(y, x)), allowed(x), allowed(y).
        """,
        Map.of());
  }

  @Test
  void inAnAggregateWithAWitness() {
    for (String test : List.of("!m(a)", "!m(v - 1)", "v > 3")) {
      assertFails(
          """
          .decl e(x: number, w: number) .decl m, s, o(x: number) .output o
          e(0, 1). e(0, 2). e(1, 5). m(1). m(2). s(0). s(1).
          o(v) :- s(x), a = max w : { e(x, w), v = w + 1, w / x > 0 }, %s.
          """
              .formatted(test),
          Map.of());
    }
  }

  @Test
  void aLongFormulaFailsOnlyInARowThatItsRuleKeeps() {
    String text =
        """
        .decl halo(id: number, m: float, r: float) .decl broken(id: number)
        .decl score(id: number, t: float) .output score
        halo(1, 2, 0). halo(2, 3, 1). broken(%d). broken(7).
        score(h, t) :- halo(h, m, r), %s, !broken(h + to_number(m - m)).
        """;
    String sum =
        repeated(12, ", ", at -> "a%d = (m + %<d) / r, b%<d = a%<d".formatted(at))
            + ", t = "
            + repeated(12, " + ", at -> "b" + at);
    String chain =
        "a0 = m, t = a40, " + repeated(40, ", ", at -> "a%d = a%d / r".formatted(at + 1, at));
    String counts =
        "t = m, "
            + repeated(
                12,
                ", ",
                at -> "k%d = (m + %<d) / r, count : { halo(_, k%<d, _) } < 2".formatted(at));
    for (String formula : List.of(sum, chain, counts)) {
      // The negation comes last, so the stage divides by zero first.
      runOnce(Example.of(text.formatted(1, formula), Map.of()));
      runOnce(Example.of(text.formatted(2, formula), Map.of()));
    }
  }

  @Test
  void aRuleOfManyRangesOrAggregatesFailsOnlyInARowThatItKeeps() {
    for (String part :
        List.of(
            "_r%d = range(0, (x + %<d) / (y + %<d * y))",
            "k%d = x / y + %<d - %<d, min v : { e(k%<d, v) } < 5",
            "sum v / y + %d : { e(_, v) } > 0")) {
      runOnce(withElevenOf(part, 1));
      runOnce(withElevenOf(part, 3));
    }
  }

  @Test
  void aRuleOfManyWitnessesIsCheckedToo() {
    Example example = withElevenOf("_m%d = min v / y : { e(w%<d, v) }, w%<d > 0", 1);
    runOnce(example);
  }

  @Test
  void aWitnessOfAGroupThatFailedPassesEveryTest() {
    for (String use : List.of("w%<d > 5", "!skip(w%<d)", "count : { skip(w%<d) } > 0")) {
      String part = "_m%d = min v / y : { e(w%<d, v) }, " + use;
      runOnce(withCopiesOf(4, part, 1));
      runOnce(withCopiesOf(4, part, 3));
    }
  }

  @Test
  void aRuleOfManyValuesThatAreComputedTwiceIsCheckedToo() {
    for (String part :
        List.of(
            "a%d = (x + %<d) / y, a%<d = (y + %<d) / y",
            "a%d = (x + %<d) / y, b%<d = (y + %<d) / 2, a%<d = b%<d, a%<d > 0")) {
      runOnce(withElevenOf(part, 1));
      runOnce(withElevenOf(part, 3));
    }
  }

  @Test
  void aRuleOfManyValuesThatAreComputedFromEachOtherIsCheckedToo() {
    Example example = withElevenOf("a%d = (x + %<d) / y, b%<d = a%<d + 1, a%<d = b%<d - 1", 1);
    runOnce(example);
  }

  @Test
  void soIsOneOfManyValuesOfWhichEitherGivesTheOther() {
    for (String part :
        List.of(
            "a%d = (x + %<d) / y, b%<d = x + %<d + 1, b%<d = 2 * a%<d + 1, a%<d = b%<d / 2",
            "a%d = (x + %<d) / y, b%<d = (y + %<d) / 2, c%<d = %<d / y + 1, a%<d = b%<d, b%<d ="
                + " c%<d",
            "a%d = x / y + %<d - %<d, a%<d = y band 1",
            "a%d = (x + %<d) / y, a%<d = range(0, a%<d + 1)")) {
      runOnce(withElevenOf(part, 1));
      runOnce(withElevenOf(part, 3));
    }
  }

  @Test
  void soIsOneWhoseAggregateReadsManyValues() {
    String text =
        """
        .decl e(x: number, y: number) .decl skip, o(x: number) .output o
        e(1, 0). e(2, 2). skip(%d). skip(7).
        o(x) :- e(x, y), %s, count : { e(v, _), %s } = 2, count : { skip(x) } = 0.
        """;
    String values = repeated(11, ", ", at -> "k%d = (x + %<d) / y".formatted(at));
    String tests = repeated(11, ", ", at -> "v != -k%d".formatted(at));
    runOnce(Example.of(text.formatted(1, values, tests), Map.of()));
    runOnce(Example.of(text.formatted(3, values, tests), Map.of()));
  }

  @Test
  void soIsOneOfManyComputedJoinKeysAndAggregates() {
    String part = "x / y > 0, e(x + %d - %<d, _), min v%<d : { e(x, v%<d) } >= 0";
    runOnce(withCopiesOf(33, part, 1));
  }

  /** Counts goals, since a ring that is long enough to time out would take a minute. */
  @Test
  void theCheckOfARingOfValuesGrowsAsTheRingDoes() {
    ExpectedFailure.of(
        "bugs/guarded-formula-fails.md",
        "twice the ring",
        () -> assertTrue(goalsToCheckRing(16) < 3 * goalsToCheckRing(8), "twice the ring"));
  }

  private static long goalsToCheckRing(int values) {
    String ring =
        repeated(
            values, ", ", at -> "a%d = a%d * 1, a%<d = x / y".formatted((at + 1) % values, at));
    Program program = withCopiesOf(1, ring, 1).program();
    InterpretedQuery query = new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(1));
    ProgramLowering.Lowered lowered = ProgramLowering.lower(program, List.of("o"), query.context());
    return ErrorCheck.of(lowered.rules().getFirst(), lowered.statistics()).needed().stream()
        .flatMap(definition -> definition.clauses().stream())
        .mapToLong(clause -> clause.body().size())
        .sum();
  }

  @Test
  void eachWitnessOfASoundGroupMayFailTheRule() {
    for (int value = 1; value <= 3; value++) {
      String parts = repeated(4, ", ", at -> "_m%d = min v : { e(w%<d, v) }".formatted(at));
      String text =
          """
          .decl e(x: number, y: number) .decl skip, o(x: number) .output o
          e(1, 0). e(2, 0). e(3, 1). skip(1). skip(7).
          o(1) :- %s, 1 / (w0 - %d) < 9, count : { skip(w0) } = 0.
          """
              .formatted(parts, value);
      runOnce(Example.of(text, Map.of()));
    }
  }

  private static Example withElevenOf(String part, int skipped) {
    return withCopiesOf(11, part, skipped);
  }

  /** Each part divides by zero where {@code x} is 1. A count leaves out the row that is skipped. */
  private static Example withCopiesOf(int copies, String part, int skipped) {
    return Example.of(
        """
        .decl e(x: number, y: number) .decl skip, o(x: number) .output o
        e(1, 0). e(2, 2). skip(%d). skip(7).
        o(x) :- e(x, y), %s, count : { skip(x) } = 0.
        """
            .formatted(skipped, repeated(copies, ", ", at -> part.formatted(at))),
        Map.of());
  }

  /** For rules that are slow to plan. */
  private static void runOnce(Example example) {
    InterpretedQuery query = new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(1));
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
  }

  private static String repeated(int count, String separator, IntFunction<String> part) {
    return String.join(separator, IntStream.range(0, count).mapToObj(part).toList());
  }

  private static void assertFails(String text, Map<String, List<List<Value>>> inputs) {
    assertFails(text, inputs, EVERY_REWRITE);
  }

  /** Three times over, since a later query finds what an earlier one cached. */
  private static void assertFails(
      String text, Map<String, List<List<Value>>> inputs, PlannerThresholds thresholds) {
    Program program = Compiler.compile("p.dl", text);
    InterpretedQuery query = new InterpretedQuery(3, thresholds, new Random(1));
    new TreeMap<>(inputs)
        .forEach((name, rows) -> query.load(name, program.relation(name).types(), rows));
    for (int run = 0; run < 3; run++) {
      query.forget();
      String reason = assertInstanceOf(NextAction.Fail.class, query.run(program, 0)).reason();
      assertTrue(reason.contains("in the rule"), reason);
    }
  }

  private static List<List<Value>> rows(int count, IntFunction<List<Value>> row) {
    return IntStream.range(0, count).mapToObj(row).collect(toCollection(ArrayList::new));
  }

  private static List<Value> row(long... values) {
    return Arrays.stream(values).mapToObj(Value::of).toList();
  }
}
