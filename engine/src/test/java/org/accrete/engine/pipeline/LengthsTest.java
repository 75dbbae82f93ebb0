package org.accrete.engine.pipeline;

import static org.accrete.base.columns.Type.NUMBER;
import static org.accrete.language.planner.clause.Expressions.numeric;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Pipeline;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Source;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Step;
import org.accrete.language.plan.Store;
import org.accrete.language.program.Operator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LengthsTest {
  private static final Register VERTEX = new Register(0, NUMBER);
  private static final Register HOPS = new Register(1, NUMBER);

  @ParameterizedTest
  @CsvSource({
    "true, 48, 1, false",
    "true, 1000, 1, true",
    "true, 48, 2, true",
    "false, 48, 1, true"
  })
  void onlyACountOfFewHopsGoesWithoutAHorizon(
      boolean limitsHops, long limit, long length, boolean hasHorizon) {
    Store store =
        new Store(
            "reach",
            List.of(NUMBER, NUMBER),
            Store.Merge.MIN,
            new Route.Hashed(List.of(0)),
            List.of(),
            Optional.empty());
    Pipeline recursion =
        new Pipeline(
            0,
            List.of(NUMBER, NUMBER, NUMBER),
            new Source.Fired(0, List.of(new Binding(0, 0), new Binding(1, 1))),
            List.of(
                new Step.Filter(numeric(Operator.LESS, limitsHops ? HOPS : VERTEX, limit)),
                new Step.Compute(2, numeric(Operator.ADD, HOPS, length)),
                new Step.Emit(0, List.of(0, 2))));
    StagePlan plan = new StagePlan("reach", List.of(), List.of(store), List.of(recursion));
    assertEquals(hasHorizon, Lengths.areIn(plan, 0));
  }
}
