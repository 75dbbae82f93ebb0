package org.accrete.runtime.operator;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Matches;

/**
 * Says when a step can use the order of a key's rows, which is by the first column outside the key.
 */
final class GroupOrder {
  private GroupOrder() {}

  static boolean isBy(int column, Table table) {
    return !table.key().isEmpty()
        && !table.key().contains(column)
        && IntStream.range(0, column).allMatch(table.key()::contains);
  }

  /**
   * A probe needs only one end of each group if all that follows it is to offer that column to a
   * {@code min} or {@code max}.
   *
   * @param needed the bindings that later steps read
   */
  static Consumer<Matches> narrowing(
      Step.Probe probe, List<Binding> needed, PlanFragment fragment, StagePlan plan) {
    List<Step> steps = fragment.steps();
    if (steps.size() >= 2
        && steps.get(steps.size() - 2).equals(probe)
        && steps.getLast() instanceof Step.Emit(int number, List<Integer> row)
        && needed.size() == 1
        && row.indexOf(needed.getFirst().register()) == row.size() - 1
        && isBy(needed.getFirst().column(), plan.input(probe.table()))) {
      Store store = plan.stores().get(number);
      boolean greatest = store.merge() == Store.Merge.MAX;
      // Symbols are ordered by their hashes.
      if ((greatest || store.merge() == Store.Merge.MIN)
          && store.types().getLast() != Type.SYMBOL) {
        return matches -> matches.keepEnd(greatest);
      }
    }
    return _ -> {};
  }
}
