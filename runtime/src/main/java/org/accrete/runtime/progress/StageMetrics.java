package org.accrete.runtime.progress;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.accrete.runtime.progress.WaveReport.NodeUsage;

/** What the leader has heard of one stage over all its epochs, kept for those who watch it. */
final class StageMetrics {
  /** Stands for all the nodes that are not handed on one by one. */
  private static final NodeId THE_REST = new NodeId("the-rest:0");

  final long startNanos;
  final RepeatedRows repeatedRows;
  final DeltaSteppingWindow window;
  private final Map<NodeId, NodeUsage> usage = new TreeMap<>();
  private NodeUsage total = NodeUsage.NONE;
  private List<StageProgress.NodeLoad> nodes = List.of();
  private NodeUsage beforeRestarts = NodeUsage.NONE;

  /** Of what the last leader had counted, the part that no node has reported again. */
  private NodeUsage unclaimed;

  private long peakBytes;
  private long firstEpoch = Long.MAX_VALUE;
  private boolean changed;

  /** Starts from the last leader's {@link #usageForNextLeader}. */
  StageMetrics(
      long startNanos,
      Map<NodeId, NodeUsage> inherited,
      RepeatedRows repeatedRows,
      DeltaSteppingWindow window) {
    this.window = window;
    this.repeatedRows = repeatedRows;
    this.startNanos = startNanos;
    usage.putAll(inherited);
    unclaimed = Objects.requireNonNullElse(usage.remove(THE_REST), NodeUsage.NONE);
  }

  /**
   * The work of the leader and of each former owner, and the sum of the rest, if there is news of
   * it since the last call.
   */
  Map<NodeId, NodeUsage> usageForNextLeader(ClusterOrders orders) {
    if (!changed) {
      return Map.of();
    }
    changed = false;
    Map<NodeId, NodeUsage> handedOn = new TreeMap<>(usage);
    orders.owners().stream()
        .filter(node -> !node.equals(orders.leader()))
        .forEach(handedOn::remove);
    handedOn.put(THE_REST, handedOn.values().stream().reduce(total, NodeUsage::less));
    return handedOn;
  }

  StageProgress record(
      long epoch, StageProgress.Phase phase, WaveReport report, long generationNanos) {
    watched(epoch);
    if (!report.usage().isEmpty()) {
      report.usage().forEach(this::note);
      changed = true;
      total = usage.values().stream().reduce(beforeRestarts.plus(unclaimed), NodeUsage::plus);
      nodes = usage.entrySet().stream().map(each -> load(each.getKey(), each.getValue())).toList();
    }
    WaveReport.Workload workload = report.workload();
    peakBytes = Math.max(peakBytes, workload.memoryBytes());
    return new StageProgress(
        epoch,
        phase,
        phase == StageProgress.Phase.RECOVERING
            ? Long.MIN_VALUE
            : Math.min(epoch, workload.redoneEpoch()),
        workload.pending(),
        report.counts().answered() - report.counts().sealed(),
        workload.effort(),
        total.bytesSent(),
        workload.memoryBytes(),
        total.pipelines(),
        workload.rowsByStore(),
        nodes,
        new StageUsage(
            total.joined() + total.merged(),
            total.busiestWork(),
            peakBytes,
            total.hops(),
            total.resources()),
        total.hubs(),
        workload.copyingPercent(),
        generationNanos);
  }

  void watched(long epoch) {
    firstEpoch = Math.min(firstEpoch, epoch);
  }

  boolean hasWatchedSince(long epoch) {
    return firstEpoch <= epoch;
  }

  long busyNanos() {
    return total.busyNanos();
  }

  /** The fraction of the workers' busy time that went on rules; 1 while that is unknown. */
  double shareInRules() {
    long nanos = total.pipelines().stream().mapToLong(PipelineStats::nanos).sum();
    return nanos == 0 ? 1 : Math.min(1, (double) nanos / (double) total.busyNanos());
  }

  /** A node that left and has joined again counts from nothing. */
  private void note(NodeId node, NodeUsage latest) {
    NodeUsage before = usage.put(node, latest);
    if (before == null) {
      unclaimed = unclaimed.less(latest);
    } else if (latest.busyNanos() < before.busyNanos() || latest.joined() < before.joined()) {
      beforeRestarts = beforeRestarts.plus(before);
    }
  }

  private static StageProgress.NodeLoad load(NodeId node, NodeUsage used) {
    return new StageProgress.NodeLoad(
        node, used.joined(), used.merged(), used.busyNanos(), used.pending());
  }
}
