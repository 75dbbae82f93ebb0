package org.accrete.runtime.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Window;
import org.accrete.core.table.Statistics.ColumnBounds;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.exchange.Channel;

/**
 * Lets a scan for the first k rows skip blocks. A block's greatest value is some row's, so no
 * wanted row has less than the k-th greatest of them. That holds only if every row that is scanned
 * is emitted, and all to one group.
 */
final class TopKBounds {
  private TopKBounds() {}

  /** Empty unless these steps are such a scan's, and the files have enough blocks. */
  static Optional<ScanBounds> of(
      List<Binding> bindings, List<Step> steps, List<Channel> channels, List<TableFile> files) {
    List<Integer> constants = new ArrayList<>();
    for (Step step : steps) {
      if (step instanceof Step.Compute(int register, Expression.Constant _)) {
        constants.add(register);
      } else if (step instanceof Step.Emit(int store, List<Integer> row)) {
        return channels
            .get(store)
            .topK()
            .filter(window -> constants.containsAll(row.subList(0, window.groupColumns())))
            .flatMap(window ->
                bindings.stream()
                    .filter(each -> each.register() == row.get(window.order().getFirst().column()))
                    .findFirst()
                    .flatMap(leading -> cutoff(leading.column(), window, files)));
      } else {
        break;
      }
    }
    return Optional.empty();
  }

  private static Optional<ScanBounds> cutoff(
      int column, Window.RunningTotal window, List<TableFile> files) {
    if (files.stream()
        .anyMatch(file -> file.isLegacy() || file.types().get(column) == Type.SYMBOL)) {
      return Optional.empty();
    }
    boolean descending = window.order().getFirst().descending();
    TreeSet<Long> extremes = new TreeSet<>();
    for (TableFile file : files) {
      for (int row = 0; row < file.rows(); row += file.blockRows()) {
        ColumnBounds block =
            file.bounds(column, row, Math.min(file.rows(), row + file.blockRows()));
        extremes.add(descending ? block.greatest() : block.least());
      }
    }
    return (descending ? extremes.descendingSet() : extremes)
        .stream()
            .skip(window.limit() - 1)
            .findFirst()
            .map(last -> descending ? ScanBounds.from(last) : ScanBounds.upTo(last))
            .map(wanted -> new ScanBounds(List.of(new ScanBounds.Limit(column, wanted))));
  }
}
