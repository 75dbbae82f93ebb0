package org.accrete.runtime.progress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.output.StageOutput;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.progress.WaveReport.NodeUsage;
import org.accrete.runtime.progress.termination.WorkerActivity;
import org.junit.jupiter.api.Test;

class StageMetricsTest {
  private static final NodeId LEADER = new NodeId("a:1");
  private static final NodeId LOST = new NodeId("b:1");
  private static final NodeId SUCCESSOR = new NodeId("c:1");

  private final StageMetrics metrics = inheriting(Map.of());

  @Test
  void aSuccessorCountsTheWorkOfTheLastLeaderAndOfNodesLostBefore() {
    joined(metrics, Map.of(LEADER, did(100), LOST, did(20), SUCCESSOR, did(3)));
    ClusterOrders orders =
        new ClusterOrders(
            2,
            LEADER,
            List.of(LEADER, SUCCESSOR),
            List.of(new Replicas(SUCCESSOR, List.of())),
            List.of());
    StageMetrics next = inheriting(metrics.usageForNextLeader(orders));

    assertEquals(124, joined(next, Map.of(SUCCESSOR, did(4))));
    assertEquals(125, joined(next, Map.of(SUCCESSOR, did(4), LEADER, did(101))));
  }

  @Test
  void aNodeThatReturnsAddsToWhatItDidBefore() {
    joined(metrics, Map.of(LEADER, did(100), LOST, did(20)));

    assertEquals(123, joined(metrics, Map.of(LEADER, did(100), LOST, did(3))));
  }

  @Test
  void aSuccessorCountsAnOwnerThatWasLostWithTheLeaderOnce() {
    joined(metrics, Map.of(LEADER, did(100), LOST, did(20), SUCCESSOR, did(3)));
    StageMetrics next = successor();

    assertEquals(123, joined(next, Map.of(SUCCESSOR, did(3))));
    assertEquals(133, joined(next, Map.of(SUCCESSOR, did(13))));
    assertEquals(134, joined(next, Map.of(SUCCESSOR, did(13), LOST, did(21))));
  }

  @Test
  void aSuccessorCountsWhatANodeDidBeforeItRestarted() {
    joined(metrics, Map.of(LEADER, did(100), LOST, did(20)));
    joined(metrics, Map.of(LEADER, did(100), LOST, did(3)));
    assertEquals(123, joined(successor(), Map.of(LOST, did(3))));
  }

  private StageMetrics successor() {
    List<NodeId> live = List.of(LEADER, LOST, SUCCESSOR);
    List<Replicas> placement = live.stream().map(node -> new Replicas(node, List.of())).toList();
    ClusterOrders orders = new ClusterOrders(2, LEADER, live, placement, List.of());
    return inheriting(metrics.usageForNextLeader(orders));
  }

  private static NodeUsage did(long joins) {
    return new NodeUsage(
        List.of(new PipelineStats(joins, 0, 0)),
        0,
        joins,
        joins,
        0,
        0,
        0,
        ResourceUsage.NONE,
        List.of());
  }

  private static long joined(StageMetrics metrics, Map<NodeId, NodeUsage> usage) {
    WaveReport report =
        new WaveReport(
            WaveReport.PartitionCounts.NONE,
            WorkerActivity.NONE,
            WaveReport.NONE.workload(),
            usage,
            List.of(),
            StageOutput.NONE,
            Optional.empty(),
            Optional.empty());
    return metrics.record(1, StageProgress.Phase.RUNNING, report, 0).joined();
  }

  private static StageMetrics inheriting(Map<NodeId, WaveReport.NodeUsage> usage) {
    return new StageMetrics(0, usage, new RepeatedRows(), new DeltaSteppingWindow(1, 0, 0));
  }
}
