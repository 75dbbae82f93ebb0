package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.compiler.planner.FusedPlanner;
import org.accrete.compiler.planner.QueryTemplate;
import org.accrete.compiler.planner.RuleConstants;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.FusedPlan;
import org.accrete.runtime.port.FusedOutcome;

/**
 * Tries a program as a small query, over the tables of an {@link InterpretedQuery} and any indexes
 * that it lacks. It may decline, but an answer must be the fixpoint, and a program that fails must
 * get none.
 */
final class FusedTrial {
  /** How a trial that passed ended. */
  enum Ending {
    NOT_PLANNED,
    LEFT_TO_STAGES,
    FAILURE_LEFT_TO_STAGES,
    ANSWERED,
    ANSWERED_THROUGH_INDEXES
  }

  private static final int MOST_INDEXES = 30;

  private FusedTrial() {}

  /** A stored relation of more than an eighth of {@code budgetRows} is read only by key. */
  static Ending run(
      Program program, Outcome expected, InterpretedQuery query, long budgetRows, Random random) {
    InterpretedQuery own = query.anotherOverTheSameTables(random);
    double lifted = random.nextBoolean() ? 0 : random.nextDouble();
    QueryTemplate.Instance instance =
        QueryTemplate.of(
            new RuleConstants(program, _ -> random.nextDouble() < lifted).lifted(),
            own.context().supplied());
    try (LoneFusedNode node =
        new LoneFusedNode(own.context().partitions(), 2 << random.nextInt(7))) {
      for (int built = 0; built < MOST_INDEXES; built++) {
        if (!(FusedPlanner.plan(instance.template(), own.context(), budgetRows)
            instanceof FusedPlanner.Planned planned)) {
          return Ending.NOT_PLANNED;
        }
        FusedOutcome outcome = node.run(planned.plan(), instance.given(), own.tables());
        if (outcome instanceof FusedOutcome.LacksIndex(int store)
            && planned.indexBuilds().containsKey(store)) {
          own.interpret(planned.indexBuilds().get(store).stage());
        } else {
          if (outcome instanceof FusedOutcome.Answered answered) {
            program
                .outputs()
                .forEach(output ->
                    InterpretedQuery.requireOrder(
                        output,
                        RowBlocks.rows(
                            RowBlock.decode(
                                Objects.requireNonNull(answered.answers().get(output.name()))
                                    .block(),
                                new SymbolDictionary()))));
          }
          return judge(expected, planned.plan(), outcome);
        }
      }
    }
    throw new AssertionError("the indexes that it asks for never serve it");
  }

  private static Ending judge(Outcome expected, FusedPlan plan, FusedOutcome outcome) {
    assertNotEquals(new FusedOutcome.Interrupted(), outcome);
    if (!(outcome instanceof FusedOutcome.Answered answered)) {
      assertFalse(outcome.toString().contains(FusedOutcome.NotSmall.DEFECT), outcome::toString);
      return expected instanceof Outcome.Fixpoint
          ? Ending.LEFT_TO_STAGES
          : Ending.FAILURE_LEFT_TO_STAGES;
    }
    Map<String, Set<List<Value>>> relations = new TreeMap<>();
    answered
        .answers()
        .forEach((name, answer) -> {
          Set<List<Value>> rows =
              Set.copyOf(RowBlocks.rows(RowBlock.decode(answer.block(), new SymbolDictionary())));
          assertEquals(rows.size(), answer.rows(), name + " repeats a row");
          relations.put(name, rows);
        });
    assertEquals(expected, new Outcome.Fixpoint(relations), "as a small query");
    boolean probed =
        plan.fetches().stream()
            .anyMatch(fetch ->
                fetch instanceof FusedPlan.ByKey && answered.rowsByStore().get(fetch.store()) > 0);
    return probed ? Ending.ANSWERED_THROUGH_INDEXES : Ending.ANSWERED;
  }
}
