package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/** Random joins by inequalities, over values that fall on their limits and are rounded there. */
class PlannedRangeJoinsTest {
  private static final List<String> CONDITIONS =
      List.of(
          "abs(x - y) <= R",
          "abs(y - x) < R, abs(u - v) <= R",
          "x <= y, y <= x + R",
          "x - R <= y, y - x <= R, u = v",
          "x <= y, y <= u",
          "x * 2 <= y * 3, y <= 2 * x + R",
          "R >= 0 - y + x, 0 - x + y <= R",
          "d = x - y, e = u - v, d * d + e * e <= R * R",
          "(x - y) ^ 2 + (u - v) ^ 2 <= R ^ 2",
          "(x - y) ^ 2 - (u - v) ^ 2 <= R",
          "abs(x - y) + (u - v) <= R",
          "abs(x - y) + abs(u - v) <= R",
          "max(abs(x - y), abs(u - v)) <= R",
          "min(abs(x - y), abs(u - v)) <= R",
          "abs(x / 2 - y) <= R",
          "sqrt((x - y) * (x - y) + (u - v) ^ 2) <= to_float(R)",
          "hypot(x - y, u - v) <= to_float(R)");

  private static final List<String> RULES =
      List.of(
          "near(a, b) :- left(a, x, u), right(b, y, v), %s.",
          "near(a, b) :- left(a, x, u), left(b, y, v), a != b, %s.",
          "near(a, n) :- left(a, x, u), n = count : { right(_, y, v), %s }.",
          "near(0, 0). near(a, b) :- near(_, a), left(a, x, u), right(b, y, v), %s.");

  @Test
  void agreeWithTheReference() {
    int programs = Integer.getInteger("plans.count", 600);
    long withGrids =
        IntStream.range(0, programs).parallel().filter(PlannedRangeJoinsTest::check).count();
    assertTrue(withGrids > programs / 3, withGrids + " had a grid");
  }

  @Test
  void aProductThatUnderflowsLosesNoPair() {
    List<List<Value>> points =
        IntStream.range(0, 60).mapToObj(x -> List.<Value>of(new Value.Real(x * 10.0))).toList();
    Example example =
        Example.of(
            """
            .decl point(x: float) .input point
            ?- point(x), point(y), abs(x * 1e-162 * 1e-162 * 1e162 * 1e162 - y) <= 3.
            """,
            Map.of("point", points),
            ExampleSize.COMPONENTS);
    InterpretedQuery query =
        new InterpretedQuery(2, new PlannerThresholds(0, 999, 0, 0, 0, 0), new Random(1));
    query.load("point", List.of(Type.FLOAT), points);
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
  }

  /** Says whether the plan had a grid. */
  private static boolean check(int seed) {
    SeededRandom random = new SeededRandom(seed);
    Type type = random.pick(List.of(Type.NUMBER, Type.FLOAT, Type.FLOAT));
    double unit = type == Type.FLOAT ? random.pick(List.of(0.1, 0.1, 1.0, 1e-170, 1e30)) : 1;
    long origin = random.pick(List.of(0L, 0L, -10L, 1L << 30, 1L << 53, 1L << 60));
    Supplier<Value> values =
        () -> {
          long steps = origin + random.below(20);
          return type == Type.FLOAT ? new Value.Real((double) steps * unit) : Value.of(steps);
        };
    int steps = random.below(4);
    String radius =
        random.chance(0.2)
            ? "(u - x)"
            : type == Type.FLOAT ? Double.toString(steps * unit) : Integer.toString(steps);
    String text =
        """
        .decl left, right(id: number, x: TYPE, y: TYPE) .input left, right
        .decl near(a: number, b: number) .output near
        """
                .replace("TYPE", type == Type.FLOAT ? "float" : "number")
            + random.pick(RULES).formatted(random.pick(CONDITIONS).replace("R", radius));
    Map<String, List<List<Value>>> inputs = new TreeMap<>();
    InterpretedQuery query =
        new InterpretedQuery(
            random.between(1, 3),
            new PlannerThresholds(random.oneOf(0, 999), 999, 0, 0, 0, 0),
            new Random(seed));
    for (String name : List.of("left", "right")) {
      inputs.put(
          name,
          IntStream.range(0, 25)
              .mapToObj(id -> List.of(Value.of(id), values.get(), values.get()))
              .toList());
      query.load(name, List.of(Type.NUMBER, type, type), Objects.requireNonNull(inputs.get(name)));
    }
    Example example = Example.of(text, inputs, ExampleSize.COMPONENTS);
    try {
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e + "\n" + example, e);
    }
    return query.stages.stream().anyMatch(stage -> stage.title().contains("grid of"));
  }
}
