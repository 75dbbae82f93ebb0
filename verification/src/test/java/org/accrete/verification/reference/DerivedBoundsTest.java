package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.analysis.Interval;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.lowering.ProgramLowering;
import org.accrete.compiler.program.Program;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/**
 * Passes drop tests and error checks on the word of the bounds, so every value must lie in them.
 */
class DerivedBoundsTest {
  private static final List<String> WEIGHTS =
      List.of(
          "0", "1", "2", "100", "9007199254740993", "4611686018427387904", "9223372036854775807");

  @Test
  void holdForRandomPrograms() {
    IntStream.range(0, 1_500)
        .parallel()
        .forEach(seed ->
            check(
                Example.draw(
                    new SeededRandom(seed),
                    seed % 3 == 0 ? Dialect.MATHEMATICAL : Dialect.WHOLE,
                    ExampleSize.SMALL)));
  }

  @Test
  void holdForPathsWhoseStepsAreRandomSums() {
    long complete =
        IntStream.range(0, 3_000)
            .parallel()
            .filter(seed -> check(paths(new Random(seed * 0x9E3779B97F4A7C15L))))
            .count();
    assertTrue(complete > 500, complete + " were complete");
  }

  /** The graph has no cycle, so steps may be negative. */
  private static Example paths(Random random) {
    boolean signed = random.nextBoolean();
    List<String> terms = new ArrayList<>();
    for (int more = 1 + random.nextInt(3); more > 0; more--) {
      terms.add(
          (random.nextInt(3) == 0 ? " - " : " + ")
              + pick(List.of("v", "w", "1", "2 * w", "7", "(v - w)"), random));
    }
    terms.add(" + c");
    Collections.shuffle(terms, random);
    StringBuilder text =
        new StringBuilder(
            """
            .decl edge(x: number, y: number, v: TYPE, w: TYPE)
            .decl cost(x: number, min c: TYPE) .output cost
            cost(y, 0%s) :- cost(x, c), edge(x, y, v, w).
            """
                .formatted(String.join("", terms))
                .replace("TYPE", signed ? "number" : "unsigned"));
    List<String> weights = List.of(weight(signed, random), weight(signed, random));
    text.append("cost(0, %s).".formatted(weight(signed, random)));
    for (int to = 1; to < 6; to++) {
      text.append(
          " edge(%d, %d, %s, %s)."
              .formatted(
                  to - 1 - random.nextInt(to) / 3, to, weights.getFirst(), pick(weights, random)));
    }
    return Example.of(text.toString(), Map.of());
  }

  private static String weight(boolean signed, Random random) {
    List<String> sizes = random.nextInt(3) == 0 ? WEIGHTS : WEIGHTS.subList(0, 4);
    return (signed && random.nextInt(4) == 0 ? "-" : "") + pick(sizes, random);
  }

  /** Says whether the example has rows to check. */
  static boolean check(Example example) {
    if (!(example.expected() instanceof Outcome.Fixpoint(var relations))) {
      return false;
    }
    Program program = example.program();
    InterpretedQuery query = new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(1));
    example
        .inputs()
        .forEach((name, rows) -> query.load(name, program.relation(name).types(), rows));
    var statistics =
        ProgramLowering.lower(program, List.copyOf(relations.keySet()), query.context())
            .statistics();
    relations.forEach((name, rows) -> {
      for (List<Value> row : rows) {
        for (int column = 0; column < row.size(); column++) {
          Interval bounds = statistics.bounds(name, column);
          assertTrue(
              holds(bounds, row.get(column)),
              () -> name + row + " is outside " + bounds + " in\n" + example);
        }
      }
    });
    return true;
  }

  private static boolean holds(Interval bounds, Value value) {
    return switch (value) {
      case Value.Whole(BigInteger whole) ->
          compare(bounds.low(), whole) <= 0
              && compare(bounds.high(), whole) >= 0
              && !(bounds.excludesZero() && whole.signum() == 0);
      case Value.Real(double real) ->
          bounds.low() <= real && real <= bounds.high() && !(bounds.excludesZero() && real == 0);
      default -> !bounds.isEmpty();
    };
  }

  private static int compare(double end, BigInteger whole) {
    return Double.isInfinite(end)
        ? (int) Math.signum(end)
        : new BigDecimal(end).compareTo(new BigDecimal(whole));
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
