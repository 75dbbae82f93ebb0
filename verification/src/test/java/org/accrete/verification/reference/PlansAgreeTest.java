package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.ClusteringPlanner;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/** The planner's stages, interpreted without the engine, mean what the program does. */
class PlansAgreeTest {
  @Test
  void onRandomPrograms() {
    int first = Integer.getInteger("plans.first", 0);
    IntStream.range(first, first + Integer.getInteger("plans.count", 1_000))
        .parallel()
        .forEach(seed ->
            check(
                Example.draw(
                    new SeededRandom(seed),
                    Dialect.WHOLE,
                    seed % 4 == 0 ? ExampleSize.DEEP : ExampleSize.SMALL),
                seed));
  }

  @Test
  void whicheverPassesAreDisabled() {
    IntStream.range(0, Integer.getInteger("plans.count", 200))
        .parallel()
        .forEach(seed -> {
          SeededRandom random = new SeededRandom(seed);
          Example drawn = Example.draw(random, Dialect.WHOLE, ExampleSize.SMALL);
          String pragmas =
              Optimizer.PASSES.stream()
                  .filter(_ -> random.between(0, seed % 4) == 0)
                  .map(pass -> "\n.pragma \"disable-passes\" \"" + pass.name() + "\"")
                  .collect(Collectors.joining());
          check(Example.of(drawn.text() + pragmas, drawn.inputs()), seed);
        });
  }

  @Test
  void onRandomProgramsWithMathematicalFunctions() {
    IntStream.range(0, 300)
        .parallel()
        .forEach(seed ->
            check(
                Example.draw(new SeededRandom(seed), Dialect.MATHEMATICAL, ExampleSize.SMALL),
                seed));
  }

  @Test
  void aRangeWhoseStepIsLostFailsTheQueryUnlessATestLeavesItOut() {
    String text =
        """
        .decl start, out(x: float) .output out start(1). start(9007199254740990).
        out(y) :- start(x), y = range(x, x + 6), x < %s.
        """;
    Example failing = Example.of(text.formatted("1e16"), Map.of());
    Example guarded = Example.of(text.formatted("1e15"), Map.of());
    assertInstanceOf(Outcome.EvaluationFails.class, failing.expected());
    assertInstanceOf(Outcome.Fixpoint.class, guarded.expected());
    IntStream.range(0, 20).forEach(seed -> check(seed % 2 == 0 ? failing : guarded, seed));
  }

  @Test
  void anAssertionFailsTheQueryExactlyIfItsBodyHolds() {
    String text =
        """
        .decl reach(x: number) .output reach
        reach(1). reach(x + 1) :- reach(x), x < 9.
        .error "{x} is too far" :- reach(x), x > %d.
        """;
    Example violated = Example.of(text.formatted(6), Map.of());
    Example upheld = Example.of(text.formatted(9), Map.of());
    assertInstanceOf(Outcome.EvaluationFails.class, violated.expected());
    assertInstanceOf(Outcome.Fixpoint.class, upheld.expected());
    IntStream.range(0, 20).forEach(seed -> check(seed % 2 == 0 ? violated : upheld, seed));
  }

  @Test
  void whenAFaultPicksTheGroupOfAnEmptyAggregate() {
    Example example =
        Example.of(
            """
            .decl e(x: number, y: number) e(9223372036854775807, 1). e(9223372036854775807, 2).
            .decl out(x: number) .output out
            out(m) :- e(x, _), s = sum v : { e(v, a), e(x, a) }, m = min y : { e(s, y), y > 2 }.
            """,
            Map.of());
    assertInstanceOf(Outcome.EvaluationFails.class, example.expected());
    IntStream.range(0, 20).forEach(seed -> check(example, seed));
  }

  /** Both come to 0 = 1, so the first was taken to settle the second, whose atom came later. */
  @Test
  void whenTwoEquationsHaveVariablesThatCancel() {
    Example example =
        Example.of(
            """
            .decl e, f, never, out(x: number, y: number) .input e, f .output out
            never(x, 4) :- x = x + 1, f(x, x).
            out(3, y) :- _sum = a + 9223372036854775803, never(b, _), e(b, y), never(a, y).
            """,
            Map.of("e", pairs(0, 0, 2, 3, 1, 4, 3, 4), "f", pairs(1, 1, 5, 5, 3, 4, 3, 2, 3, 0)));
    InterpretedQuery query =
        new InterpretedQuery(3, new PlannerThresholds(0, 3, 0, 0, 0, 0), new Random(1));
    example
        .inputs()
        .forEach((name, rows) -> query.load(name, List.of(Type.NUMBER, Type.NUMBER), rows));
    compare(example.expected(), query.run(example.program(), 0), query);
  }

  static List<List<Value>> pairs(long... values) {
    return IntStream.range(0, values.length / 2)
        .mapToObj(row -> List.of(Value.of(values[2 * row]), Value.of(values[2 * row + 1])))
        .toList();
  }

  @Test
  void whenACountHasNeitherRulesNorRows() {
    check(Example.of(".decl n(x: number, count y: number) .output n", Map.of()), 1);
  }

  @Test
  void aCountThatIsOnlyTestedSetsItsJoinOffOnce() {
    Example example =
        Example.of(
            """
            .decl size(g: number, count i: number)
            .decl found(i: number) .output found
            found(i) :- i = range(0, 200).
            size(0, i) :- found(i).
            found(i + 200) :- size(0, n), n >= 10, found(i), i < 200.
            """,
            Map.of());
    InterpretedQuery query = new InterpretedQuery(3, PlannerThresholds.DEFAULT, new Random(1));
    compare(example.expected(), query.run(example.program(), 0), query);
    assertTrue(query.joined <= 800, () -> query.joined + " joins");
  }

  /**
   * Runs it four times, so that later runs find what earlier ones kept, and meet hubs. In the last,
   * recursions start again in another order. Then it is tried as a small query.
   */
  static void check(Example example, long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    PlannerThresholds thresholds =
        new PlannerThresholds(
            limit(random),
            limit(random),
            limit(random),
            limit(random),
            limit(random),
            limit(random),
            1024L << random.nextInt(8));
    InterpretedQuery query = new InterpretedQuery(1 + random.nextInt(5), thresholds, random);
    example.inputs().forEach((name, rows) -> give(query, example, name, rows, random));
    try {
      Planner.explain(example.program(), query.context());
      for (int run = 0; run < 4; run++) {
        query.reorders = run == 3;
        query.replannings = query.reorders ? 2 + 2 * (int) (seed % 2) : run * 2;
        query.betweenStages = meddling(query, new Random(seed + run), query.replannings);
        int losses = random.nextInt(3);
        compare(example.expected(), query.run(example.program(), losses), query);
        if (run == 0 && losses == 0) {
          requireThatNoPlanCameBack(query);
        }
        query.forget();
      }
      for (long budgetRows : List.of(0L, 64L, 1L << 20)) {
        FusedTrial.run(example.program(), example.expected(), query, budgetRows, random);
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e + "\n" + example, e);
    }
  }

  static void requireThatNoPlanCameBack(InterpretedQuery query) {
    Set<String> sealed = new HashSet<>();
    query.stages.stream()
        .flatMap(stage -> stage.stores().stream())
        .flatMap(store -> store.seal().stream())
        .forEach(seal -> assertTrue(sealed.add(seal.name()), seal.name() + " is derived twice"));
  }

  /** So many times, a cached table is dropped, or replaced by another with the same rows. */
  static Runnable meddling(InterpretedQuery query, Random random, int times) {
    int[] left = {times};
    return () -> {
      List<String> cached = query.cached();
      if (!cached.isEmpty() && random.nextInt(3) == 0 && left[0]-- > 0) {
        String name = cached.get(random.nextInt(cached.size()));
        if (random.nextInt(3) == 0) {
          query.drop(name);
        } else {
          query.rebuild(name, random);
        }
      }
    };
  }

  private static long limit(Random random) {
    return List.of(0, 0, 4, 40, 1 << 20).get(random.nextInt(5));
  }

  private static void give(
      InterpretedQuery query, Example example, String name, List<List<Value>> rows, Random random) {
    List<Type> types = example.program().relation(name).types();
    int cut = random.nextInt(rows.size() + 1);
    switch (random.nextInt(6)) {
      case 0 -> query.supply(name, types, rows);
      case 1 -> {
        query.load(name, types, rows.subList(0, cut));
        query.load(name, types, rows.subList(cut, rows.size()));
      }
      case 2 -> query.loadClustered(name, types, rows, ClusteringPlanner.DEFAULT_KEY);
      case 3 -> {
        // The segments have rows in common.
        int key = cut % (types.size() + 1) - 1;
        query.loadClustered(name, types, rows.subList(0, cut), key);
        query.loadClustered(name, types, rows.subList(cut / 2, rows.size()), key);
      }
      default -> query.load(name, types, rows);
    }
  }

  static void compare(Outcome expected, NextAction actual, InterpretedQuery query) {
    switch (expected) {
      case Outcome.Fixpoint(var relations) ->
          assertEquals(
              relations,
              query.rows(assertInstanceOf(NextAction.Done.class, actual, actual::toString)));
      case Outcome.Endless _ -> throw new IllegalArgumentException("an endless example");
      case Outcome.EvaluationFails(Set<Integer> lines) -> {
        String reason = assertInstanceOf(NextAction.Fail.class, actual).reason();
        assertTrue(
            lines.stream()
                .anyMatch(line -> reason.startsWith(":" + line + ":", reason.indexOf(':'))),
            reason + " blames none of " + lines);
      }
    }
  }
}
