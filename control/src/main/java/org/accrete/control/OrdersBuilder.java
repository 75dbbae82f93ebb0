package org.accrete.control;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.accrete.control.placement.Takeovers;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.IrreplaceableTable;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.StageOrders;
import org.accrete.control.state.TableParts;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.TakeoverCost;
import org.accrete.storage.manifest.Manifest;

/** Turns the shared state into what the engine and storage are told. */
final class OrdersBuilder {
  private final ClusterView view;
  private final List<Replicas> placement;
  private final TakeoverCost takeover;
  private final Map<NodeId, String> hosts = new LinkedHashMap<>();
  private final Map<NodeId, String> domains = new LinkedHashMap<>();

  /** Good for as long as the state has this view. */
  OrdersBuilder(ClusterView view) {
    this.view = view;
    Set<NodeId> draining =
        view.live().stream().filter(Member::draining).map(Member::id).collect(Collectors.toSet());
    this.placement =
        view.placement().stream()
            .map(each ->
                new Replicas(
                    each.owner(),
                    each.backups(),
                    each.cold(),
                    each.successor(),
                    each.allHolders().stream().anyMatch(draining::contains)))
            .toList();
    takeover = Takeovers.costOf(view.placement(), view.live());
    view.live().forEach(member -> hosts.put(member.id(), member.host()));
    view.live().forEach(member -> domains.put(member.id(), member.failureDomain()));
  }

  ClusterView view() {
    return view;
  }

  ClusterOrders orders(Catalogue state) {
    List<StageOrder> stages = new ArrayList<>();
    state.all(RunningStage.class).stream()
        .filter(stage -> !stage.plan().runsAsTasks())
        .forEach(stage -> stages.add(StageOrders.of(state, stage, stage.id(), List.of())));
    for (UncopiedStage stage : state.all(UncopiedStage.class)) {
      stage
          .rebuild()
          .filter(_ -> stage.inputs().stream().allMatch(state::hasTable))
          .ifPresent(
              rebuild -> stages.add(StageOrders.of(state, rebuild, stage.id(), stage.lostParts())));
    }
    Epoch epoch = view.epoch();
    long rebuildMillis =
        UncopiedStage.inUse(state).stream()
            .filter(UncopiedStage::isSealed)
            .mapToLong(UncopiedStage::costMillis)
            .sum();
    return new ClusterOrders(
        epoch.number(),
        epoch.leader(),
        view.liveIds(),
        placement,
        stages,
        takeover.withRebuildsOf(TimeUnit.MILLISECONDS.toNanos(rebuildMillis)));
  }

  Manifest manifest(Catalogue state, long version) {
    Map<Long, List<Part>> committed = new LinkedHashMap<>();
    state.all(TableParts.class).forEach(table -> committed.put(table.table(), table.parts()));
    Set<Long> staged = new TreeSet<>(state.uncopiedTables());
    for (LoadEntry load : state.all(LoadEntry.class)) {
      staged.addAll(load.stagedTables());
      // Such blocks stay where they were made, so no node is to fetch one or give one up.
      load.stagedTables()
          .forEach(table ->
              committed.computeIfPresent(table, (_, blocks) -> blocks.isEmpty() ? blocks : null));
    }
    return new Manifest(
        version,
        placement,
        hosts,
        domains,
        view.sick().stream().filter(Member::isRelieved).map(Member::id).collect(Collectors.toSet()),
        view.copies(),
        committed,
        state.openTables(),
        staged,
        state.all(IrreplaceableTable.class).stream()
            .map(IrreplaceableTable::table)
            .collect(Collectors.toCollection(TreeSet::new)),
        state.counters().nextTable());
  }
}
