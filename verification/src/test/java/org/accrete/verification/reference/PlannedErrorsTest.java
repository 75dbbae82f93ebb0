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
import org.accrete.compiler.program.Program;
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
