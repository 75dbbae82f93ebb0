package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/**
 * A rewrite goes wrong on programs that nearly have its shape, which random ones seldom do. So
 * these are {@link ProgramPattern}s with a few mutations. Several run on the same data in turn, and
 * each must also be right with whatever the others have kept.
 */
class PlannedMutantsTest {
  private static final int MUTANTS_PER_DATA_SET = 4;

  @Test
  void agreeWithTheReference() {
    Set<String> titles = Collections.synchronizedSet(new TreeSet<>());
    int first = Integer.getInteger("plans.first", 0);
    IntStream.range(
            first, first + Integer.getInteger("plans.count", 40 * ProgramPattern.values().length))
        .parallel()
        .forEach(seed -> check(seed, titles));
    for (String rewrite :
        List.of(
            "contacts",
            "parents",
            "first labels",
            "counts over",
            "join of",
            "confirmed candidates",
            "restricted",
            "context of",
            "intersections",
            "ProbeOneOf",
            "narrowed",
            "projected",
            "filtered",
            "first joins",
            "condition of",
            "greatest for",
            "least for",
            "best of",
            "best reached by",
            "steps of above",
            "steps of keyed",
            "steps of same",
            "restricted path",
            "restricted far",
            "restricted inner",
            "keys found for",
            "matching rows of",
            "twice by Aggregate",
            "error check")) {
      assertTrue(
          titles.stream().anyMatch(title -> title.contains(rewrite)),
          rewrite + " was never planned");
    }
  }

  private static void check(int seed, Set<String> titles) {
    SeededRandom random = new SeededRandom(seed);
    Mutants mutants =
        new Mutants(ProgramPattern.values()[seed % ProgramPattern.values().length], random);
    PlannerThresholds thresholds =
        new PlannerThresholds(
            random.oneOf(0, 0, 40),
            random.oneOf(3, 999),
            random.oneOf(0, 999),
            0,
            random.oneOf(0, 2),
            random.oneOf(0, 2));
    InterpretedQuery query =
        new InterpretedQuery(random.between(1, 3), thresholds, new Random(seed));
    for (int turn = 0; turn < MUTANTS_PER_DATA_SET; turn++) {
      Example example = mutants.next();
      give(query, example, turn == 0, seed / ProgramPattern.values().length % 3 == 0);
      query.forget();
      int replannings = random.oneOf(0, 0, 2);
      query.replannings = replannings;
      query.reorders = false;
      try {
        PlansAgreeTest.compare(
            example.expected(), query.run(example.program(), random.below(2)), query);
        if (replannings > 0) {
          query.forget();
          query.replannings = replannings;
          query.reorders = true;
          PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e + "\n" + example, e);
      }
      query.stages.forEach(stage -> stage.stores().forEach(store -> titles.add(store.name())));
      query.stages.forEach(stage ->
          stage.pipelines().stream()
              .flatMap(pipeline -> pipeline.steps().stream())
              .forEach(
                  step -> titles.add(stage.title() + " by " + step.getClass().getSimpleName())));
    }
  }

  private static void give(
      InterpretedQuery query, Example example, boolean isFirst, boolean clusters) {
    example
        .inputs()
        .forEach((name, rows) -> {
          List<Type> types = example.program().relation(name).types();
          if (name.equals("start")) {
            query.supply(name, types, rows);
          } else if (isFirst && clusters) {
            query.loadClustered(name, types, rows, 0);
          } else if (isFirst) {
            query.load(name, types, rows);
          }
        });
  }
}
