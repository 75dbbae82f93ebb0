package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recursion that must tell an aggregate its groups computes it in place, or else in rounds. */
final class PlannedRoundsTest {
  private static final PlannerThresholds NOTHING_IS_SMALL =
      new PlannerThresholds(0, 2_000, 0, 0, 1 << 20, Long.MAX_VALUE);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n = count : { w(j), j > k }, n < 100",
        "n = sum j : { w(j), !e(j, k), j < k }, n >= 0",
        "n = max v : { e(x, v), v > k - 3 }, n > 0",
        "n = mean to_float(j * k) : { w(j), e(j, _to) }, n >= 0"
      })
  void anAggregateOverWhatOnePartitionCanHoldTakesNoRounds(String aggregate) {
    Example example =
        Example.of(
            """
            .decl e(x: number, y: number) e(x, x + 1) :- x = range(0, 60).
            .decl w(x: number) w(range(0, 10)).
            .decl r(x: number, k: number) .output r
            r(0, 0).
            r(y, k + 1) :- r(x, k), e(x, y), %s.
            """
                .formatted(aggregate),
            Map.of());
    InterpretedQuery query = new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(1));
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    assertEquals(1, query.stages.stream().filter(StagePlan::recursive).count());
  }

  @ParameterizedTest
  @CsvSource({
    "count, 3, 2",
    "sum i - j, 3, 2",
    "min i / (j - 7), 9, 1",
    "mean 1.5, 9, 1",
    "min i / (j - 7), 3, 0"
  })
  void aDearAggregateIsComputedOnlyOnceTheRecursionNeedsIt(String function, int needs, int rounds) {
    Example example =
        Example.of(
            """
            .decl w(x: number) w(range(0, 12)).
            .decl r(x: number) .output r
            r(0).
            r(x + 1) :- r(x), x < 5.
            r(100 + k) :- r(%d), w(k), %s : { w(i), w(j), i + j > k } != 3.
            """
                .formatted(needs, function),
            Map.of());
    PlannerThresholds small = new PlannerThresholds(0, 2_000, 0, 0, 10, Long.MAX_VALUE);
    InterpretedQuery query = new InterpretedQuery(2, small, new Random(1));
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    List<String> titles =
        query.stages.stream().filter(StagePlan::recursive).map(StagePlan::title).toList();
    assertTrue(titles.stream().allMatch(title -> title.contains("groups of")), titles::toString);
    assertTrue(rounds == 0 || rounds == titles.size(), titles::toString);
  }

  @Test
  void eachRoundStartsFromTheLastOnesRows() {
    Example example =
        Example.of(
            """
            .decl a(y: number) a(3). a(6). a(9).
            .decl r(x: number) .output r
            r(0).
            r(x + 1) :- r(x), count : { a(y), y < x } < 3.
            """,
            Map.of());
    InterpretedQuery query = new InterpretedQuery(2, NOTHING_IS_SMALL, new Random(1));
    NextAction.Done done = assertInstanceOf(NextAction.Done.class, query.run(example.program(), 0));

    assertEquals(example.expected(), new Outcome.Fixpoint(query.rows(done)));
    List<StagePlan> rounds = query.stages.stream().filter(StagePlan::recursive).toList();
    assertTrue(rounds.size() >= 10);
    assertTrue(rounds.stream().skip(1).allMatch(PlannedRoundsTest::scansATable));
  }

  @Test
  void whatOnlyTheAggregateReadsIsKeptFromRoundToRound() {
    Example example =
        Example.of(
            """
            .decl a(y: number) a(3). a(y + 3) :- a(y), y < 9.
            .decl r(x: number) .output r
            r(0).
            r(x + 1) :- r(x), count : { a(y), y < x } < 3.
            """,
            Map.of());
    InterpretedQuery query = new InterpretedQuery(2, NOTHING_IS_SMALL, new Random(1));
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    PlansAgreeTest.requireThatNoPlanCameBack(query);
  }

  @Test
  void eachCaseOfNineCountsNeedNotRepeatAFurtherAggregate() {
    StringBuilder text =
        new StringBuilder(
            """
            .decl a(y: number) a(3). a(12).
            .decl r(x: number) .output r
            r(0).
            r(x + 1) :- r(x), x < 2
            """);
    for (int at = 0; at < 9; at++) {
      text.append(", k%d = x bxor %<d, count : { a(k%<d) } != 2 - x".formatted(at));
    }
    text.append(", min m : { a(m), m > k8, count : { a(z), z < m } < 5 } > 0.");
    Example example = Example.of(text.toString(), Map.of());
    InterpretedQuery query = new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(1));
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a(k%d)", "a(k%d), a(j%<d), j%<d < 4", "a(j%d), j%<d < k%<d"})
  void aRecursionMayPickTheGroupsOfManyCounts(String body) {
    StringBuilder text =
        new StringBuilder(
            """
            .decl a(y: number) a(3). a(12).
            .decl r(x: number) .output r
            r(0).
            r(x + 1) :- r(x), x < 2
            """);
    for (int at = 0; at < 11; at++) {
      String count = "count : { " + body.formatted(at) + " }";
      text.append(", k%d = x bxor %<d, %s != 2 - x".formatted(at, count));
    }
    Example example = Example.of(text + ".", Map.of());
    for (PlannerThresholds thresholds : List.of(PlannerThresholds.DEFAULT, NOTHING_IS_SMALL)) {
      InterpretedQuery query = new InterpretedQuery(2, thresholds, new Random(1));
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    }
  }

  private static boolean scansATable(StagePlan stage) {
    return stage.pipelines().stream().anyMatch(each -> each.source() instanceof Source.Scan);
  }
}
