package org.accrete.engine.pipeline;

import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Pipeline;
import org.accrete.language.plan.Source;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Step;
import org.accrete.language.plan.Store;
import org.accrete.language.program.Operator;

/**
 * Finds the stores whose values worsen at every step of the recursion, if the lengths that are
 * added are positive. Such a stage sweeps through its ranks once, and so can be given a horizon.
 * One that hands values on unchanged would have to finish with each before it began the next.
 */
public final class Lengths {
  /** A search of so few hops wastes less than waiting for a wave at each of them would cost. */
  private static final int FEW_HOPS = 64;

  private Lengths() {}

  public static boolean areIn(StagePlan plan, int store) {
    Store.Merge merge = plan.stores().get(store).merge();
    Operator worsening = merge == Store.Merge.MIN ? Operator.ADD : Operator.SUBTRACT;
    List<Pipeline> feeding =
        plan.pipelines().stream()
            .filter(each ->
                each.source() instanceof Source.Fired(int fired, _)
                    && plan.stores().get(fired).merge() == merge)
            .filter(
                each -> each.steps().getLast() instanceof Step.Emit(int head, _) && head == store)
            .toList();
    return (merge == Store.Merge.MIN || merge == Store.Merge.MAX)
        && feeding.stream()
            .map(Pipeline::steps)
            .anyMatch(steps -> computesItsValueBy(worsening, steps) && !countsFewHops(steps));
  }

  private static boolean countsFewHops(List<Step> steps) {
    int value = ((Step.Emit) steps.getLast()).registers().getLast();
    for (Step step : steps) {
      if (step instanceof Step.Filter(Expression.Apply test)
          && test.operator() == Operator.LESS
          && test.operands().getLast() instanceof Expression.Constant limit
          && limit.bits() <= FEW_HOPS) {
        List<Expression> oneMore =
            List.of(test.operands().getFirst(), new Expression.Constant(1, Type.NUMBER));
        if (steps.contains(
            new Step.Compute(value, new Expression.Apply(Operator.ADD, oneMore, Type.NUMBER)))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean computesItsValueBy(Operator operator, List<Step> steps) {
    int value = ((Step.Emit) steps.getLast()).registers().getLast();
    return steps.stream()
        .anyMatch(step ->
            step instanceof Step.Compute(int register, Expression.Apply apply)
                && register == value
                && apply.operator() == operator);
  }
}
