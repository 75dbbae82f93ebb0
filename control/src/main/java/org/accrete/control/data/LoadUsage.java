package org.accrete.control.data;

import java.util.HashMap;
import java.util.Map;
import org.accrete.control.message.FileReport;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.usage.ResourceUsage;

/**
 * What the nodes say that each load has cost them. A new leader hears it again from those that are
 * alive.
 */
final class LoadUsage {
  private final Catalogue state;

  /** By load, the most that each node has reported. One that restarts counts from nothing. */
  private final Map<Long, Map<NodeId, ResourceUsage>> reported = new HashMap<>();

  LoadUsage(Catalogue state) {
    this.state = state;
  }

  void record(FileReport report) {
    report
        .usageOfLoads()
        .forEach((load, usage) -> {
          if (state
              .find(LoadEntry.class, load)
              .filter(open -> open.phase() != LoadEntry.Phase.COMMITTED)
              .isPresent()) {
            reported
                .computeIfAbsent(load, _ -> new HashMap<>())
                .merge(report.node(), usage, (before, now) -> before.plus(now.less(before)));
          }
        });
  }

  /** With the query that clusters its rows, if there is one. */
  ResourceUsage of(LoadEntry load) {
    ResourceUsage clustering =
        state
            .find(QueryHistoryEntry.class, load.query())
            .map(QueryHistoryEntry::resources)
            .orElse(ResourceUsage.NONE);
    return reported.getOrDefault(load.id(), Map.of()).values().stream()
        .reduce(clustering, ResourceUsage::plus);
  }

  void forget(LoadEntry load) {
    reported.remove(load.id());
  }
}
