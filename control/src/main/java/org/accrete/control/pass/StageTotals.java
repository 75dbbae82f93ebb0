package org.accrete.control.pass;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.control.state.ClusterView;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.accrete.runtime.port.TaskSummary;

/** Adds up what a stage's tasks have done, for those who watch it. Each task counts once. */
final class StageTotals {
  private static final class OfNode {
    long joined;
    long rows;
    long busyNanos;
    ResourceUsage used = ResourceUsage.NONE;
  }

  private final List<PipelineStats> pipelines;
  private final Map<NodeId, OfNode> nodes = new TreeMap<>();
  private final Set<EvaluationError> errors = new LinkedHashSet<>();
  private long runBytes;

  StageTotals(StagePlan plan) {
    pipelines =
        new ArrayList<>(Collections.nCopies(plan.pipelines().size(), new PipelineStats(0, 0, 0)));
  }

  void add(NodeId node, TaskSummary summary) {
    OfNode own = nodes.computeIfAbsent(node, _ -> new OfNode());
    for (int at = 0; at < summary.pipelines().size(); at++) {
      pipelines.set(at, pipelines.get(at).plus(summary.pipelines().get(at)));
      own.joined += summary.pipelines().get(at).joined();
    }
    for (TaskSummary.Output output : summary.outputs()) {
      own.rows += output.rows();
      runBytes += output.bytes();
    }
    errors.addAll(summary.errors());
  }

  /** A node that has restarted counts from nothing, and shows again once it is further. */
  void note(NodeId node, PassStatus.OfStage status) {
    OfNode own = nodes.computeIfAbsent(node, _ -> new OfNode());
    own.busyNanos = Math.max(own.busyNanos, status.busyNanos());
    own.used = own.used.max(status.used());
  }

  Set<EvaluationError> errors() {
    return errors;
  }

  /** It has made up for every fault, unless it {@code repeats} tasks whose runs were lost. */
  StageProgress progress(
      ClusterView view,
      boolean repeats,
      StageProgress.Phase phase,
      long pending,
      int unsealed,
      List<Long> rowsByStore) {
    ResourceUsage used = ResourceUsage.NONE;
    long work = 0;
    long busiestWork = 0;
    List<StageProgress.NodeLoad> loads = new ArrayList<>();
    for (Map.Entry<NodeId, OfNode> each : nodes.entrySet()) {
      OfNode own = each.getValue();
      int workers = view.findLive(each.getKey()).map(node -> node.identity().workers()).orElse(1);
      used = used.plus(own.used);
      work += own.joined + own.rows;
      busiestWork = Math.max(busiestWork, (own.joined + own.rows) / workers);
      loads.add(new StageProgress.NodeLoad(each.getKey(), own.joined, own.rows, own.busyNanos, 0));
    }
    long epoch = view.epoch().number();
    return new StageProgress(
        epoch,
        phase,
        repeats ? Long.MIN_VALUE : epoch,
        pending,
        unsealed,
        work,
        used.networkBytes(),
        runBytes,
        List.copyOf(pipelines),
        rowsByStore,
        loads,
        new StageUsage(work, busiestWork, runBytes, 0, used),
        List.of(),
        0,
        0);
  }
}
