package org.accrete.control.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.FileReport;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.usage.ResourceUsage;

/**
 * What the nodes say that each load has cost them. A new leader hears it again from those that are
 * alive. A load is counted until its last copy exists, or another load is committed.
 */
final class LoadUsage {
  /** Stands for the query that clustered a load, once that has been deleted. */
  private static final NodeId CLUSTERING = new NodeId("clustering:0");

  private static final long MILLIS_BETWEEN_LOOKS = 100;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;

  /** By load, the most that each node has reported. One that restarts counts from nothing. */
  private final Map<Long, Map<NodeId, ResourceUsage>> reported = new HashMap<>();

  private long lookAtMillis;

  LoadUsage(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
  }

  void record(FileReport report) {
    report
        .usageOfLoads()
        .forEach((load, usage) -> {
          if (state.find(LoadEntry.class, load).filter(LoadEntry::isCounted).isPresent()) {
            byNode(load).merge(report.node(), usage, ResourceUsage::max);
          }
        });
  }

  LoadStatus status(LoadEntry load) {
    ResourceUsage sum =
        reported.getOrDefault(load.id(), Map.of()).values().stream()
            .reduce(clusteringOf(load), ResourceUsage::plus);
    return new LoadStatus(load.id(), !load.isCounted(), sum.max(load.resources()));
  }

  /** Must come before the query that clustered the load is deleted. */
  void commit(LoadEntry load) {
    copying().forEach(this::finish);
    workingState.put(load.committed(status(load).resources(), true));
    byNode(load.id()).put(CLUSTERING, clusteringOf(load));
    lookAtMillis = workingState.millis() + MILLIS_BETWEEN_LOOKS;
  }

  void step() {
    if (workingState.millis() >= lookAtMillis) {
      lookAtMillis = workingState.millis() + MILLIS_BETWEEN_LOOKS;
      copying().stream().filter(_ -> replicaTracker.underReplicated() == 0).forEach(this::finish);
    }
  }

  void forget(LoadEntry load) {
    reported.remove(load.id());
  }

  private void finish(LoadEntry load) {
    workingState.put(load.committed(status(load).resources(), false));
    forget(load);
  }

  private List<LoadEntry> copying() {
    return state.all(LoadEntry.class).stream().filter(LoadEntry::copying).toList();
  }

  private Map<NodeId, ResourceUsage> byNode(long load) {
    return reported.computeIfAbsent(load, _ -> new HashMap<>());
  }

  private ResourceUsage clusteringOf(LoadEntry load) {
    return state
        .find(QueryHistoryEntry.class, load.query())
        .map(QueryHistoryEntry::resources)
        .orElse(ResourceUsage.NONE);
  }
}
