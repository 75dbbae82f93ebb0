package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;

/** Rules whose variables define each other, in ways that can fail, fail as the reference says. */
final class CyclicDefinitionsTest {
  private static final int SEEDS = Integer.getInteger("cycles.count", 60);
  private static final List<String> VARIABLES = List.of("a", "b", "c", "d");

  /** With these the check uses stand-ins. */
  private static final String MANY_RANGES = "_p = range(0, 1), _q = range(0, 1), _r = range(0, 1)";

  /** Most give 1 for operands of 1, so that definitions often agree. */
  private static final List<String> VALUES =
      List.of(
          "$",
          "$",
          "$ / $",
          "$ / y",
          "1 / $",
          "2 - $",
          "$ band 1",
          "range(0, $ + 1)",
          "1 / range($ - 1, 2)",
          "count : { e($, _) }",
          "sum v# / $ : { one(v#) }",
          "min v# : { e($, v#) }");

  private static final List<String> TESTS =
      List.of("$ != 1", "$ > 0", "$ != $", "!one($)", "one($)", "count : { one($) } = 0");

  @Test
  void withAndWithoutStandIns() {
    long failing =
        IntStream.range(0, SEEDS).parallel().filter(CyclicDefinitionsTest::fails).count();
    assertTrue(failing > SEEDS / 5 && failing < SEEDS * 9 / 10, failing + " fail");
  }

  /** These goals make more cases than a check may have, so it is a chain. One key may fail. */
  @Test
  void inALongRule() {
    List<String> keys =
        IntStream.range(0, 33)
            .mapToObj(at ->
                "x / y > -1, e(x + %d - %<d, _), min w%<d : { e(x, w%<d) } >= 0".formatted(at))
            .collect(Collectors.toCollection(ArrayList::new));
    keys.set(9, "e(y / y, _)");
    long failing =
        IntStream.range(0, 6)
            .parallel()
            .filter(seed -> {
              Example example = example(Lists.concat(conditions(new Random(seed)), keys), seed % 3);
              InterpretedQuery query = query();
              boolean fails = fails(example, query);
              assertTrue(
                  query.stages.stream()
                      .flatMap(stage -> stage.stores().stream())
                      .anyMatch(store -> store.name().contains("bindings of")),
                  "no chain in " + example.text());
              return fails;
            })
            .count();
    assertTrue(failing > 0 && failing < 6, failing + " fail");
  }

  /** Only 0 makes `a` fail, and the other value of `r` gives an `a` that is left out too. */
  @Test
  void aValueThatComesFromARangeIsThatOfTheSameRow() {
    String cycle = "a = x / y, b = y / 1, r = range(0, b + 2), a = 10 / r, b = a - a";
    assertFalse(fails(List.of(cycle, "r > 0, a > 50", MANY_RANGES), 0));
    assertTrue(fails(List.of(cycle, "r > 0, a > 5", MANY_RANGES), 0));
  }

  private static boolean fails(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    int skipped = random.nextInt(3);
    return fails(conditions(random), skipped);
  }

  private static boolean fails(List<String> conditions, int skipped) {
    return fails(example(conditions, skipped), query());
  }

  private static boolean fails(Example example, InterpretedQuery query) {
    assertDoesNotThrow(
        () -> PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query),
        example.text());
    return example.expected() instanceof Outcome.EvaluationFails;
  }

  private static InterpretedQuery query() {
    return new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(1));
  }

  private static Example example(List<String> conditions, int skipped) {
    String text =
        """
        .decl e(x: number, y: number) .decl one, skip, o(x: number) .output o
        e(0, 1). e(1, 1). e(2, 0). one(1). skip(%d). skip(7).
        o(x) :- e(x, y), %s, count : { skip(x) } = 0.
        """
            .formatted(skipped, String.join(", ", conditions));
    return Example.of(text, Map.of());
  }

  private static List<String> conditions(Random random) {
    List<String> conditions = new ArrayList<>();
    List<String> bound = new ArrayList<>(List.of("x", "y"));
    for (String variable : VARIABLES) {
      conditions.add(variable + " = " + fill(VALUES, bound, random));
      bound.add(variable);
    }
    for (int more = 1 + random.nextInt(4); more > 0; more--) {
      conditions.add(pick(VARIABLES, random) + " = " + fill(VALUES, VARIABLES, random));
    }
    if (random.nextInt(4) == 0) {
      conditions.add(fill(List.of("_m = min v# / $ : { e(w, v#) }, $ = w"), VARIABLES, random));
    }
    if (random.nextBoolean()) {
      conditions.add(fill(TESTS, VARIABLES, random));
    }
    if (random.nextInt(4) > 0) {
      conditions.add(MANY_RANGES);
    }
    Collections.shuffle(conditions, random);
    return conditions;
  }

  private static String fill(List<String> forms, List<String> operands, Random random) {
    String text = pick(forms, random).replace("#", Integer.toString(random.nextInt(1 << 30)));
    while (text.contains("$")) {
      text = text.replaceFirst("\\$", pick(operands, random));
    }
    return text;
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
