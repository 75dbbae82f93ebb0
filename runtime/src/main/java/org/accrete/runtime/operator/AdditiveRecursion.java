package org.accrete.runtime.operator;

import java.util.List;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/**
 * Finds the stores whose values worsen at every step of the recursion, if the lengths that are
 * added are positive. Such a stage sweeps through its ranks once, and so can be given a horizon.
 * One that hands values on unchanged would have to finish with each before it began the next.
 */
public final class AdditiveRecursion {
  private AdditiveRecursion() {}

  public static boolean feeds(StagePlan plan, int store) {
    Store.Merge merge = plan.stores().get(store).merge();
    ScalarOperator worsening =
        merge == Store.Merge.MIN ? ScalarOperator.ADD : ScalarOperator.SUBTRACT;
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

  private static boolean computesItsValueBy(ScalarOperator operator, List<Step> steps) {
    int value = ((Step.Emit) steps.getLast()).registers().getLast();
    return steps.stream()
        .anyMatch(step ->
            step instanceof Step.Compute(int register, Expression.Apply apply)
                && register == value
                && apply.operator() == operator);
  }
}
