package org.accrete.engine.wave;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.Progress;
import org.accrete.engine.port.Strain;
import org.accrete.engine.wave.Report.Usage;

/** What the leader has heard of one stage over all its epochs, kept for those who watch it. */
final class Chronicle {
  final long startNanos;
  private final Map<NodeId, Usage> usage = new TreeMap<>();
  private Usage total = Usage.NONE;
  private List<Progress.NodeLoad> nodes = List.of();
  private Usage earlierLives = Usage.NONE;
  private long peakBytes;
  private boolean changed;

  /** Starts from the last leader's {@link #legacy}. */
  Chronicle(long startNanos, Map<NodeId, Usage> inherited) {
    this.startNanos = startNanos;
    usage.putAll(inherited);
  }

  /** The work of the leader and of former owners, if there is news of it since the last call. */
  Map<NodeId, Usage> legacy(Orders orders) {
    if (!changed) {
      return Map.of();
    }
    changed = false;
    Map<NodeId, Usage> legacy = new TreeMap<>(usage);
    orders.owners().stream().filter(node -> !node.equals(orders.leader())).forEach(legacy::remove);
    return legacy;
  }

  Progress record(long epoch, Progress.Phase phase, Report report) {
    if (!report.usage().isEmpty()) {
      report.usage().forEach(this::note);
      changed = true;
      total = usage.values().stream().reduce(earlierLives, Usage::plus);
      nodes = usage.entrySet().stream().map(each -> load(each.getKey(), each.getValue())).toList();
    }
    Report.Load load = report.load();
    peakBytes = Math.max(peakBytes, load.memoryBytes());
    return new Progress(
        epoch,
        phase,
        phase == Progress.Phase.RECOVERING ? Long.MIN_VALUE : Math.min(epoch, load.redoneEpoch()),
        load.pending(),
        load.effort(),
        total.bytesSent(),
        load.memoryBytes(),
        total.joinedByPipeline(),
        load.rowsByStore(),
        nodes,
        new Strain(total.joined() + total.merged(), total.busiestWork(), peakBytes),
        total.hubs());
  }

  /** A node that left and has joined again counts from nothing. */
  private void note(NodeId node, Usage latest) {
    Usage before = usage.put(node, latest);
    if (before != null && latest.busyNanos() < before.busyNanos()) {
      earlierLives = earlierLives.plus(before);
    }
  }

  private static Progress.NodeLoad load(NodeId node, Usage used) {
    return new Progress.NodeLoad(
        node, used.joined(), used.merged(), used.busyNanos(), used.pending());
  }
}
