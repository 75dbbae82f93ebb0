package org.accrete.control.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.StageOrder;

/** Turns a running stage into what the nodes' engines are told of it. */
public final class StageOrders {
  private StageOrders() {}

  public static StageOrder of(
      Catalogue state, RunningStage stage, long firstTable, List<Part> lostParts) {
    Map<Long, List<Part>> inputs = new LinkedHashMap<>();
    stage.plan().inputs().forEach(table -> inputs.put(table.id(), state.parts(table)));
    return new StageOrder(
        stage.id(),
        stage.analyst(),
        stage.plan(),
        inputs,
        firstTable,
        stage.rewinds(),
        stage.quotaBytes(),
        stage.snapshot().map(pendingSnapshot -> snapshot(state, pendingSnapshot)),
        stage.suspended(),
        stage.afterFault(),
        lostParts,
        stage.firstOwners());
  }

  private static StageOrder.Snapshot snapshot(
      Catalogue state, RunningStage.PendingSnapshot pendingSnapshot) {
    Map<Integer, List<Part>> previous = new TreeMap<>();
    pendingSnapshot.previous().forEach((store, table) -> previous.put(store, state.parts(table)));
    return new StageOrder.Snapshot(pendingSnapshot.firstTable(), previous);
  }
}
