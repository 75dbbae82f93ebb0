package org.accrete.verification.reference;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.planner.passes.Pass;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome.EvaluationFails;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds each pass that {@link Pass#preservesErrors} to its word. Its programs have holes, such as
 * {@code @xy}. One at a time is given a condition that fails for a single value of one of those
 * variables, in every way, and the pass alone must then agree with the reference evaluator.
 */
final class InjectedErrorsTest {
  private static final Pattern HOLE = Pattern.compile(" @([a-z]+)");
  private static final PlannerThresholds EVERY_REWRITE = new PlannerThresholds(0, 999, 0, 0, 0, 0);

  private static final String DECLARATIONS =
      """
      .decl e, f, r, h, o(x: number, y: number) .decl seed(x: number) .input e, f .output o
      .decl a, b(s: number, x: number, min v: number) .decl best(x: number, min v: number)
      seed(1). seed(3).
      """;

  /** As a test, an unused value, a join key, a negated key, and within an aggregate. */
  private static final List<String> CONDITIONS =
      List.of(", %s < 3", ", _k = %s", ", seed(%s)", ", !seed(%s)", ", max %s : { seed(_) } < 3");

  private static final Map<String, List<String>> PROGRAMS =
      Map.of(
          "normalize",
          List.of(
              "o(x, z) :- e(x, y), e(x, _), z = y, y < 9, u = 2, v = 2, f(u, v) @xyzu.",
              "r(x, y) :- e(x, y) @xy. r(y, x) :- r(x, y). o(x, y) :- r(x, y), seed(x) @xy."),
          "remove-constant-columns",
          List.of(
              """
              r(2, x) :- seed(x) @x. r(k, y) :- r(k, x), e(x, y) @kxy.
              o(k, y) :- r(k, x), f(x, y), !r(2, y) @kxy.
              """),
          "inline-relations",
          List.of(
              "h(x, y) :- e(x, y), x != 2 @xy. o(x, z) :- seed(x), h(x, y), f(y, z) @xyz.",
              "h(x, z) :- e(x, y), f(y, z) @xyz. o(x, y) :- h(x, y), seed(y) @xy.",
              "h(x, y) :- e(x, y), x != 2 @xy. o(x, y) :- h(x, y), x < y @xy. o(y, x) :- h(x, y)"
                  + " @xy.",
              "a(x, y, z) :- e(x, y), f(y, z) @xyz. best(x, z) :- a(x, y, z) @xyz. o(x, z) :-"
                  + " best(x, z).",
              "o(x, x) :- seed(x). h(x, z) :- o(x, y), e(y, z) @xyz. o(x, y) :- h(x, y) @xy.",
              """
              a(x, x, 0) :- seed(x). b(s, y, d + 1) :- a(s, x, d), e(x, y) @xy.
              a(s, x, d) :- b(s, x, d) @sx. o(x, d) :- a(_, x, d).
              """),
          "drop-restated-groups",
          List.of(
              "o(x, n) :- e(x, _), n = count : { e(x, _) } @xn.",
              "o(x, n) :- e(x, _), n = min y : { e(x, y) @y } @xn.",
              "o(x, n) :- e(x, u), f(u, _), n = sum z : { e(x, y), f(y, z) @xyz } @xun."),
          "isolate-existence-tests",
          List.of("o(x, x) :- seed(x). o(x, z) :- o(x, y), e(y, z), f(u, v), u < v @yzuv."),
          "linearize-closures",
          List.of(
              "r(x, y) :- e(x, y) @xy. r(x, z) :- r(x, y), r(y, z) @y. o(x, y) :- r(x, y) @y.",
              "o(x, y) :- e(x, y) @xy. o(x, z) :- o(x, y), o(y, z). o(x, z) :- f(x, y), o(y, z)"
                  + " @xyz.",
              "o(x, y) :- e(x, y) @xy. o(x, z) :- o(x, y), o(y, z). o(y, x) :- o(x, y) @xy."),
          "magic-sets",
          List.of(
              """
              r(x, y) :- e(x, y) @xy. r(x, z) :- e(x, y), r(y, z) @y.
              o(x, z) :- seed(x), r(x, y), f(y, z) @xyz.
              """,
              """
              r(x, y) :- e(x, y). r(x, z) :- r(x, y), e(y, z) @x.
              o(x, y) :- f(x, y), x = 1, !r(x, y) @xy.
              """,
              """
              r(x, y) :- e(x, y). r(x, z) :- r(x, y), e(y, z).
              o(1, 1). o(x, z) :- o(x, y), r(y, z) @xyz.
              """,
              """
              h(x, y) :- e(x, y) @xy. h(y, z) :- o(_, y), f(y, z) @yz.
              r(x, y) :- h(x, y) @xy. r(x, z) :- r(x, y), h(y, z) @y.
              o(3, 3). o(x, z) :- o(x, y), r(y, z) @yz.
              """),
          "remove-unused-columns",
          List.of(
              """
              r(x, x) :- seed(x) @x. r(s, y) :- r(s, x), e(x, y) @sx.
              o(x, z) :- r(s, x), seed(s), f(x, z) @sxz.
              """,
              """
              a(x, x, 0) :- seed(x). a(s, y, d + 1) :- a(s, x, d), e(x, y) @sx.
              best(x, d) :- a(s, x, d) @sxd. o(x, d) :- best(x, d) @d.
              """));

  static Set<String> exemptPasses() {
    return new TreeSet<>(
        Optimizer.PASSES.stream().filter(Pass::preservesErrors).map(Pass::name).toList());
  }

  @Test
  void everyExemptPassHasPrograms() {
    assertEquals(exemptPasses(), PROGRAMS.keySet());
  }

  @ParameterizedTest
  @MethodSource("exemptPasses")
  void aPassHidesNoError(String pass) {
    String others =
        Optimizer.PASSES.stream()
            .map(Pass::name)
            .filter(name -> !name.equals(pass))
            .collect(joining(", ", ".pragma \"disable-passes\" \"", "\"\n"));
    for (String template : PROGRAMS.getOrDefault(pass, List.of())) {
      List<Boolean> trusted =
          variants(template).parallelStream()
              .map(rules -> failsUncheckedAfter(pass, others + DECLARATIONS + rules))
              .toList();
      assertTrue(trusted.contains(true), "the pass is never put to the test by " + template);
    }
  }

  private static List<String> variants(String template) {
    List<String> variants = new ArrayList<>();
    for (MatchResult hole : HOLE.matcher(template).results().toList()) {
      for (char variable : hole.group(1).toCharArray()) {
        for (int value = 0; value <= 5; value++) {
          for (String condition : CONDITIONS) {
            String filled =
                template.substring(0, hole.start())
                    + condition.formatted("(3 / (%s - %d))".formatted(variable, value))
                    + template.substring(hole.end());
            variants.add(HOLE.matcher(filled).replaceAll(""));
          }
        }
      }
    }
    return variants;
  }

  /** Runs the program, and says whether it failed though the pass applied and nothing was noted. */
  private static boolean failsUncheckedAfter(String pass, String text) {
    Example example =
        Example.of(
            text,
            Map.of(
                "e", PlansAgreeTest.pairs(0, 1, 1, 2, 2, 3, 3, 4, 1, 4, 5, 0),
                "f", PlansAgreeTest.pairs(0, 3, 1, 0, 1, 5, 2, 2, 4, 1, 4, 3)));
    InterpretedQuery query = new InterpretedQuery(2, EVERY_REWRITE, new Random(1));
    new TreeMap<>(example.inputs())
        .forEach((name, rows) -> query.load(name, List.of(Type.NUMBER, Type.NUMBER), rows));
    String plan = Planner.explain(example.program(), query.context());
    try {
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
      FusedTrial.run(example.program(), example.expected(), query, 1 << 20, new Random(1));
    } catch (AssertionError e) {
      throw new AssertionError(e + "\n" + text, e);
    }
    return example.expected() instanceof EvaluationFails
        && plan.contains("pass " + pass + ":")
        && !plan.contains("evaluated once more");
  }
}
