package org.accrete.control.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.IrreplaceableTable;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.storage.files.PartFiles;

/**
 * Holds back an acknowledgement until the cold replicas, or their stand-ins, have their copies too.
 * It does not wait for one that is sick or nearly full, or has put the copy off after a loss.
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

  private void order(List<Long> tables, Consumer<ResourceUsage> payer) {
    if (!tables.stream()
        .allMatch(table -> knownFrom.containsKey(table) && state.isIrreplaceable(table))) {
      knownFrom.keySet().removeIf(table -> !state.hasTable(table));
      workingState.put(state.epoch().nextReportVersion());
      for (long table : tables) {
        int before = state.copiesOf(table);
        workingState.put(new IrreplaceableTable(table));
        if (state.copiesOf(table) > before && state.hasTable(table)) {
          payer.accept(costOfACopy(table).times(state.copiesOf(table) - before));
        }
        knownFrom.put(table, state.epoch().reportVersion());
      }
      workingState.attempts().onUndo(() -> tables.forEach(knownFrom::remove));
    }
  }

  private ResourceUsage costOfACopy(long table) {
    return state.parts(table).stream()
        .map(part -> new ResourceUsage(part.bytes(), PartFiles.bytesWithParity(part), 0))
        .reduce(ResourceUsage.NONE, ResourceUsage::plus);
  }

  /** Also orders the copies of these sealed tables, unless that has been done. */
  public boolean areUnderWay(List<Long> tables) {
    return areUnderWay(tables, _ -> {});
  }

  /** The same, and tells the payer what any copies that it orders will take. */
  public boolean areUnderWay(List<Long> tables, Consumer<ResourceUsage> payer) {
    if (state.view().placement().stream().allMatch(each -> each.cold().isEmpty())) {
      return false;
    }
    order(tables, payer);
    return tables.stream()
        .anyMatch(table ->
            replicaTracker.isFetchedCold(table, Objects.requireNonNull(knownFrom.get(table))));
  }
}
