package org.accrete.control.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.IrreplaceableTable;

/**
 * Holds back an acknowledgement until the cold replicas have their copies too. It does not wait for
 * one that is sick or nearly full, or has put the copy off after a loss.
 */
public final class LastCopies {
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;

  /** By table, a report version in which every node knows both its parts and its mark. */
  private final Map<Long, Long> knownFrom = new HashMap<>();

  public LastCopies(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
  }

  private void order(List<Long> tables) {
    if (!tables.stream()
        .allMatch(table -> knownFrom.containsKey(table) && state.isIrreplaceable(table))) {
      knownFrom.keySet().removeIf(table -> !state.hasTable(table));
      workingState.put(state.epoch().nextReportVersion());
      for (long table : tables) {
        workingState.put(new IrreplaceableTable(table));
        knownFrom.put(table, state.epoch().reportVersion());
      }
      workingState.attempts().onUndo(() -> tables.forEach(knownFrom::remove));
    }
  }

  /** Also orders the copies of these sealed tables, unless that has been done. */
  public boolean areUnderWay(List<Long> tables) {
    if (state.view().placement().stream().allMatch(each -> each.cold().isEmpty())) {
      return false;
    }
    order(tables);
    return tables.stream()
        .anyMatch(table ->
            replicaTracker.isFetchedCold(table, Objects.requireNonNull(knownFrom.get(table))));
  }
}
