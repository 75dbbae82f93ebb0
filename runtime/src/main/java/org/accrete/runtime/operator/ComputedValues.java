package org.accrete.runtime.operator;

import java.util.List;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/**
 * Finds the {@code min} and {@code max} stores whose values are computed anew at each step of a
 * recursion, as lengths and widths are. Their order of firing decides how much work is wasted, so
 * they are given a horizon. A recursion that hands values on unchanged gains nothing by one: it
 * would have to finish with each value before it began the next.
 */
public final class ComputedValues {
  private ComputedValues() {}

  public static boolean feed(StagePlan plan, int store) {
    Store.Merge merge = plan.stores().get(store).merge();
    return (merge == Store.Merge.MIN || merge == Store.Merge.MAX)
        && plan.pipelines().stream()
            .filter(each ->
                each.source() instanceof Source.Fired(int fired, _)
                    && plan.stores().get(fired).merge() == merge)
            .map(Pipeline::steps)
            .anyMatch(steps -> computesTheValueOf(store, steps));
  }

  private static boolean computesTheValueOf(int store, List<Step> steps) {
    return steps.getLast() instanceof Step.Emit(int head, List<Integer> registers)
        && head == store
        && steps.stream()
            .anyMatch(step ->
                step instanceof Step.Compute(int register, Expression.Apply _)
                    && register == registers.getLast());
  }
}
