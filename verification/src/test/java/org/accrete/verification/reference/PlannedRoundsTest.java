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

/** A recursion that must tell an aggregate its groups is evaluated in rounds. */
final class PlannedRoundsTest {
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
    InterpretedQuery query = new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(1));
    NextAction.Done done = assertInstanceOf(NextAction.Done.class, query.run(example.program(), 0));

    assertEquals(example.expected(), new Outcome.Fixpoint(query.rows(done)));
    List<StagePlan> rounds = query.stages.stream().filter(StagePlan::recursive).toList();
    assertTrue(rounds.size() >= 10);
    assertTrue(rounds.stream().skip(1).allMatch(PlannedRoundsTest::scansATable));
  }

  private static boolean scansATable(StagePlan stage) {
    return stage.pipelines().stream().anyMatch(each -> each.source() instanceof Source.Scan);
  }
}
