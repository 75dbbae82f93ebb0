package org.accrete.engine.pipeline;

import java.util.List;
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
        && feeding.stream().anyMatch(each -> computesItsValueBy(worsening, each.steps()));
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
