package org.accrete.runtime.operator;

import java.util.List;
import java.util.NavigableSet;
import java.util.stream.IntStream;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/**
 * The steps of a pipeline that run in one partition: from its source or an exchange, up to and
 * including the next exchange.
 *
 * @param number the pipeline's place in the stage's plan
 * @param isFirst whether its rows come from the pipeline's source
 * @param entry how arriving columns fill the registers
 * @param liveAfter for each step, the registers that later steps read
 * @param exit the channel that a final exchange sends on
 * @param exitLevel that channel's credit level, or 0 if there is no exchange
 */
public record PlanFragment(
    int number,
    Pipeline pipeline,
    boolean isFirst,
    List<Binding> entry,
    List<Step> steps,
    List<NavigableSet<Integer>> liveAfter,
    int exit,
    int exitLevel) {

  /**
   * How many of the first steps a cursor covers; 0 if it would say nothing. To go past a join with
   * improving values, a cursor must hold a vector of them. So it ends there if it can.
   */
  int resumableSteps(List<Store> stores) {
    for (int at = steps.size() - 1; at >= 0; at--) {
      if (OperatorChain.expands(steps.get(at))) {
        boolean improves =
            steps.get(at) instanceof Step.ProbeStore probe
                && stores.get(probe.store()).merge() != Store.Merge.SET;
        return improves ? at + 1 : steps.size();
      }
    }
    return 0;
  }

  /** Whether the step searches the scanned table, by the key of the row that was scanned. */
  boolean seeksScannedKey(Step.Seek step, StagePlan plan) {
    List<Integer> key = plan.input(step.table()).key();
    return pipeline.source() instanceof Source.Scan scan
        && scan.table() == step.table()
        && IntStream.range(0, key.size())
            .allMatch(at -> entry.contains(new Binding(key.get(at), step.key().get(at))));
  }

  /**
   * Whether it begins by probing the index beside which its facts lie, so that their groups are
   * known.
   */
  boolean beginsWithKeyedProbe(StagePlan plan) {
    return isFirst
        && !steps.isEmpty()
        && pipeline.source() instanceof Source.Fired fired
        && KeyedProbe.of(plan, fired.store())
            .filter(probe -> probe.matches(steps.getFirst(), fired))
            .isPresent();
  }

  /** Whether any of the first columns of its entry is read after its first step. */
  boolean carriesAnyOf(int columns) {
    return entry.stream()
        .anyMatch(
            each -> each.column() < columns && liveAfter.getFirst().contains(each.register()));
  }

  static List<Binding> inOrder(List<Integer> registers) {
    return IntStream.range(0, registers.size())
        .mapToObj(column -> new Binding(column, registers.get(column)))
        .toList();
  }
}
