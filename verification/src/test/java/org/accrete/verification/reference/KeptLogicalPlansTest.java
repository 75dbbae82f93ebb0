package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A new leader has kept no logical plan, and must choose the stages that the old one would have.
 */
class KeptLogicalPlansTest {
  @ParameterizedTest
  @EnumSource(names = {"WHOLE", "ORDERED"})
  void aKeptPlanGivesTheStagesThatANewOneDoes(Dialect dialect) {
    AtomicInteger reused = new AtomicInteger();
    IntStream.range(0, Integer.getInteger("plans.count", 60))
        .parallel()
        .forEach(seed ->
            reused.addAndGet(
                check(Example.draw(new SeededRandom(seed), dialect, ExampleSize.SMALL), seed)));
    assertTrue(reused.get() > 100, reused + " plans were reused");
  }

  private static int check(Example example, int seed) {
    PlannerThresholds thresholds =
        seed % 2 == 0 ? PlannerThresholds.DEFAULT : new PlannerThresholds(0, 3, 0, 0, 0, 0);
    InterpretedQuery query = new InterpretedQuery(3, thresholds, new Random(seed));
    Program program = example.program();
    example
        .inputs()
        .forEach((name, rows) -> query.load(name, program.relation(name).types(), rows));
    AtomicInteger reused = new AtomicInteger();
    query.onPlan =
        (next, cache) -> {
          assertEquals(
              describe(Planner.next(program, query.context())), describe(next), "seed " + seed);
          reused.set(query.stages.size() + 1 - cache.misses());
        };
    query.run(program, 2);
    return reused.get();
  }

  /** Without the addresses of arrays. */
  private static String describe(NextAction action) {
    String text =
        action instanceof NextAction.Run run
            ? List.of(run.stage().stores(), run.stage().pipelines(), run.unneededTables())
                .toString()
            : action.getClass().getName();
    return text.replaceAll("@\\p{XDigit}+", "");
  }
}
