package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/** A small query gives the reference evaluator's answer, or none. */
class FusedPlansAgreeTest {
  private static final int PROGRAMS = Integer.getInteger("plans.count", 1_000);

  @Test
  void onRandomProgramsWhoseInputsAreFetchedWhole() {
    Map<FusedTrial.Ending, Long> endings = trials(0.3, 1 << 20);
    assertAtLeast(0.6, FusedTrial.Ending.ANSWERED, endings);
    assertAtLeast(0.03, FusedTrial.Ending.FAILURE_LEFT_TO_STAGES, endings);
  }

  @Test
  void onRandomProgramsThatProbeOneInputFromTheOthers() {
    assertAtLeast(0.1, FusedTrial.Ending.ANSWERED_THROUGH_INDEXES, trials(1, 0));
  }

  @Test
  void onRandomProgramsWithRanksAndLimits() {
    long answered =
        IntStream.range(0, PROGRAMS / 4)
            .parallel()
            .filter(seed -> {
              Example example =
                  Example.draw(new SeededRandom(seed), Dialect.ORDERED, ExampleSize.SMALL);
              return trial(example, seed, "", 0.3, 1 << 20) == FusedTrial.Ending.ANSWERED;
            })
            .count();
    assertTrue(answered >= PROGRAMS / 40, answered + " were answered");
  }

  @Test
  void aRankNeedsNoStages() {
    Example example =
        Example.of(
            """
            .decl stay(p: number, s: number) stay(s % 3, s * 7919 % 1009) :- s = range(0, 900).
            .decl step(p: number, n: number, s: number)
            step(p, n, s) :- stay(p, s), n = count : { stay(p, t), t < s }.
            ?- step(p, n, s), step(p, n + 1, t).
            """,
            Map.of(), ExampleSize.LARGE);
    for (int seed = 0; seed < 4; seed++) {
      assertEquals(FusedTrial.Ending.ANSWERED, trial(example, seed, "", 1, 1 << 20));
    }
  }

  /** Each input in turn is stored, and each of the others is given with this chance. */
  private static Map<FusedTrial.Ending, Long> trials(double givenChance, long budgetRows) {
    int first = Integer.getInteger("plans.first", 0);
    return IntStream.range(first, first + PROGRAMS)
        .parallel()
        .boxed()
        .flatMap(seed -> {
          ExampleSize size = seed % 4 == 0 ? ExampleSize.DEEP : ExampleSize.SMALL;
          Example example = Example.draw(new SeededRandom(~seed), Dialect.WHOLE, size);
          return example.inputs().keySet().stream()
              .sorted()
              .limit(givenChance < 1 ? 1 : Long.MAX_VALUE)
              .map(stored -> trial(example, seed, stored, givenChance, budgetRows));
        })
        .collect(Collectors.groupingBy(ending -> ending, Collectors.counting()));
  }

  private static FusedTrial.Ending trial(
      Example example, int seed, String stored, double givenChance, long budgetRows) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    PlannerThresholds thresholds =
        random.nextBoolean() ? PlannerThresholds.DEFAULT : new PlannerThresholds(0, 40, 0, 0, 0, 0);
    InterpretedQuery query = new InterpretedQuery(1 + random.nextInt(5), thresholds, random);
    new TreeMap<>(example.inputs())
        .forEach((name, rows) -> {
          List<Type> types = example.program().relation(name).types();
          if (!name.equals(stored) && random.nextDouble() < givenChance) {
            query.supply(name, types, rows);
          } else if (!types.isEmpty() && random.nextBoolean()) {
            query.loadClustered(name, types, rows, random.nextInt(types.size()));
          } else {
            query.load(name, types, rows);
          }
        });
    try {
      return FusedTrial.run(example.program(), example.expected(), query, budgetRows, random);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed " + seed + ", with " + stored + " stored: " + e + "\n" + example, e);
    }
  }

  private static void assertAtLeast(
      double share, FusedTrial.Ending ending, Map<FusedTrial.Ending, Long> endings) {

    assertTrue(endings.getOrDefault(ending, 0L) >= share * PROGRAMS, endings::toString);
  }
}
