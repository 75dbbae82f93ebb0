package org.accrete.control.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.FileReport;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.usage.ResourceUsage;

/**
 * What the nodes say that each load has cost them. A new leader hears it again from those that are
 * alive. A load is counted until its last copy exists, or another load is committed.
 */
final class LoadUsage {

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

  ResourceUsage resources(LoadEntry load) {
    ResourceUsage sum =
        reported.getOrDefault(load.id(), Map.of()).values().stream()
            .reduce(ResourceUsage.NONE, ResourceUsage::plus);
    return sum.max(load.resources());
  }

  void commit(LoadEntry load) {
    copying().forEach(this::finish);
    workingState.put(load.committed(resources(load), true));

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
    workingState.put(load.committed(resources(load), false));
    forget(load);
  }

  private List<LoadEntry> copying() {
    return state.all(LoadEntry.class).stream().filter(LoadEntry::copying).toList();
  }

  private Map<NodeId, ResourceUsage> byNode(long load) {
    return reported.computeIfAbsent(load, _ -> new HashMap<>());
  }
}
