package org.accrete.control;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.accrete.base.table.Part;
import org.accrete.base.world.NodeId;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Contents;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.Load;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Stage;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.StageOrder;
import org.accrete.storage.manifest.Manifest;

/** Turns the shared state into what the engine and storage are told. */
final class Instructions {
  private final Roster roster;
  private final List<Orders.Replicas> placement;
  private final Map<NodeId, String> hosts = new LinkedHashMap<>();

  /** Good for as long as the state has this roster. */
  Instructions(Roster roster) {
    this.roster = roster;
    this.placement =
        roster.placement().stream()
            .map(seats -> new Orders.Replicas(seats.owner(), seats.followers()))
            .toList();
    roster.live().forEach(member -> hosts.put(member.id(), member.host()));
  }

  Roster roster() {
    return roster;
  }

  Orders orders(Catalogue state) {
    List<StageOrder> stages = state.all(Stage.class).stream().map(s -> order(state, s)).toList();
    Epoch epoch = roster.epoch();
    return new Orders(epoch.number(), epoch.leader(), roster.liveIds(), placement, stages);
  }

  Manifest manifest(Catalogue state, long version) {
    Map<Long, List<Part>> committed = new LinkedHashMap<>();
    state.all(Contents.class).forEach(table -> committed.put(table.table(), table.parts()));
    Set<Long> open = new TreeSet<>();
    state.all(Stage.class).forEach(stage -> stage.openTables().forEach(open::add));
    Set<Long> indexes = new TreeSet<>();
    state.all(Stage.class).forEach(stage -> stage.keptTables().forEach(indexes::add));
    state.all(Load.class).stream()
        .filter(load -> load.phase() == Load.Phase.OPEN)
        .forEach(load -> open.addAll(load.tables()));
    return new Manifest(
        version,
        placement,
        hosts,
        roster.copies(),
        committed,
        open,
        indexes,
        state.counters().nextTable());
  }

  private static StageOrder order(Catalogue state, Stage stage) {
    Map<Long, List<Part>> inputs = new LinkedHashMap<>();
    stage.inputs().forEach(table -> inputs.put(table, state.parts(table)));
    return new StageOrder(
        stage.id(),
        stage.analyst(),
        stage.plan(),
        inputs,
        stage.id(),
        stage.rewinds(),
        stage.quotaBytes(),
        stage.snapshot().map(exposure -> snapshot(state, exposure)));
  }

  private static StageOrder.Snapshot snapshot(Catalogue state, Stage.Exposure exposure) {
    Map<Integer, List<Part>> previous = new TreeMap<>();
    exposure.previous().forEach((store, table) -> previous.put(store, state.parts(table)));
    return new StageOrder.Snapshot(exposure.firstTable(), previous);
  }
}
