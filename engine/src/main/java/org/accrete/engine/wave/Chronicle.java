package org.accrete.engine.wave;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Progress;
import org.accrete.engine.port.Strain;
import org.accrete.engine.wave.Report.Usage;

/** What the leader has heard of one stage over all its epochs, kept for those who watch it. */
final class Chronicle {
  final long startNanos;
  private final Map<NodeId, Usage> usage = new TreeMap<>();
  private Usage total = Usage.NONE;
  private List<Progress.NodeLoad> nodes = List.of();
  private long peakBytes;

  Chronicle(long startNanos) {
    this.startNanos = startNanos;
  }

  Progress record(long epoch, Progress.Phase phase, Report report) {
    if (!report.usage().isEmpty()) {
      usage.putAll(report.usage());
      total = usage.values().stream().reduce(Usage.NONE, Usage::plus);
      nodes = usage.entrySet().stream().map(each -> load(each.getKey(), each.getValue())).toList();
    }
    Report.Load load = report.load();
    peakBytes = Math.max(peakBytes, load.memoryBytes());
    return new Progress(
        epoch,
        phase,
        phase == Progress.Phase.RECOVERING || load.redoing(),
        load.pending(),
        total.bytesSent(),
        load.memoryBytes(),
        total.joinedByPipeline(),
        load.rowsByStore(),
        nodes,
        new Strain(total.joined() + total.merged(), total.busiestWork(), peakBytes),
        total.hubs());
  }

  private static Progress.NodeLoad load(NodeId node, Usage used) {
    return new Progress.NodeLoad(
        node, used.joined(), used.merged(), used.busyNanos(), used.pending());
  }
}
