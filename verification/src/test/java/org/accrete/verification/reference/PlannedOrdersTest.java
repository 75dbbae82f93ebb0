package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Window;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/** Orders, limits, ranks and quantiles are planned to mean what the reference says. */
class PlannedOrdersTest {
  @Test
  void onRandomPrograms() {
    int first = Integer.getInteger("plans.first", 0);
    IntStream.range(first, first + Integer.getInteger("plans.count", 300))
        .parallel()
        .forEach(seed -> PlansAgreeTest.check(draw(seed), seed));
  }

  @Test
  void aTableThatMayFailOutlastsTheCheckOfItsReader() {
    PlansAgreeTest.check(draw(809), 809);
  }

  @Test
  void randomProgramsReachEveryPlan() {
    Set<String> stores = new TreeSet<>();
    for (int seed = 0; seed < 20; seed++) {
      InterpretedQuery query = run(draw(seed), eager());
      query.stages.forEach(stage -> stage.stores().forEach(store -> stores.add(store.name())));
    }
    for (String expected :
        List.of(
            "offsets of first rows",
            "offsets of quantile",
            "offsets of values and bounds",
            "stddev in",
            "order of answer")) {
      assertTrue(
          stores.stream().anyMatch(name -> name.startsWith(expected)),
          expected + " is not in " + stores);
    }
  }

  @Test
  void aRankJoinsNoPairs() {
    Example example =
        Example.of(
            """
            .decl halo(id: number, mass: number) halo(h, h * 7919 % 1009) :- h = range(0, 300).
            ?- halo(h, m), rank = count : { halo(_, other), other > m }, rank < 10.
            """,
            Map.of(), ExampleSize.LARGE);
    InterpretedQuery query = new InterpretedQuery(3, PlannerThresholds.DEFAULT, new Random(1));
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    assertTrue(query.joined <= 900, query.joined + " joins");
  }

  @Test
  void aRankWhoseComparisonMayFailLosesNoRowAndNoError() {
    for (String rank :
        List.of(
            "rank = count : { halo(_, k, other), k != 0, other > m / k }",
            "n = count : { halo(_, k, _), k > 0 }, rank = count : { halo(_, _, o), o > m / n }",
            "n = count : { halo(_, k, _) }, rank = count : { halo(_, j, o), o / j > m + n }")) {
      Example example =
          Example.of(
              """
              .decl halo(id: number, kind: number, mass: number) .output halo
              halo(h, h % 3, h * 7919 % 1009) :- h = range(0, 60).
              ?- halo(h, k, m), RANK.
              """
                  .replace("RANK", rank),
              Map.of(),
              ExampleSize.LARGE);
      InterpretedQuery query = eager();
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    }
  }

  @Test
  void aSmallLimitReadsItsRowsOnceHoweverManyTie() {
    for (String order : List.of("m desc", "h", "k, h desc")) {
      Example example =
          Example.of(
              """
              .decl halo(id: number, kind: number, mass: number) .output halo
              halo(h, h % 2, h * 7919 % 1009) :- h = range(0, 16000).
              ?- halo(h, k, m) order by ORDER limit 5.
              """
                  .replace("ORDER", order),
              Map.of(),
              ExampleSize.COMPONENTS);
      InterpretedQuery query = usual();
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
      List<StagePlan> reading =
          query.stages.stream()
              .filter(stage ->
                  stage.inputs().stream().anyMatch(table -> table.statistics().rows() == 16_000))
              .toList();
      assertEquals(List.of(true), reading.stream().map(PlannedOrdersTest::hasTopK).toList(), order);
    }
  }

  @Test
  void randomProgramsReachTopK() {
    int reached = 0;
    for (int seed = 0; seed < 20; seed++) {
      InterpretedQuery query = run(draw(seed), usual());
      reached += query.stages.stream().anyMatch(PlannedOrdersTest::hasTopK) ? 1 : 0;
    }
    assertTrue(reached >= 5, reached + " of 20");
  }

  private static InterpretedQuery run(Example example, InterpretedQuery query) {
    example
        .inputs()
        .forEach((name, rows) -> query.load(name, example.program().relation(name).types(), rows));
    query.run(example.program(), 0);
    return query;
  }

  private static boolean hasTopK(StagePlan stage) {
    return stage.stores().stream()
        .flatMap(store -> store.seal().flatMap(Seal::window).stream())
        .anyMatch(window -> window instanceof Window.RunningTotal total && total.isTopK());
  }

  private static InterpretedQuery usual() {
    return new InterpretedQuery(3, PlannerThresholds.DEFAULT, new Random(1));
  }

  private static InterpretedQuery eager() {
    return new InterpretedQuery(3, new PlannerThresholds(0, 3, 0, 0, 0, 0), new Random(1));
  }

  private static Example draw(int seed) {
    return Example.draw(new SeededRandom(seed), Dialect.ORDERED, ExampleSize.SMALL);
  }
}
