package org.accrete.engine.wave;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.Progress;
import org.accrete.engine.sealing.Harvest;
import org.accrete.engine.termination.Activity;
import org.accrete.engine.wave.Report.Usage;
import org.junit.jupiter.api.Test;

class ChronicleTest {
  private static final NodeId LEADER = new NodeId("a:1");
  private static final NodeId LOST = new NodeId("b:1");
  private static final NodeId SUCCESSOR = new NodeId("c:1");

  private final Chronicle chronicle = new Chronicle(0, Map.of());

  @Test
  void aSuccessorCountsTheWorkOfTheLastLeaderAndOfNodesLostBefore() {
    joined(chronicle, Map.of(LEADER, did(100), LOST, did(20), SUCCESSOR, did(3)));
    Orders orders =
        new Orders(
            2,
            LEADER,
            List.of(LEADER, SUCCESSOR),
            List.of(new Orders.Replicas(SUCCESSOR, List.of())),
            List.of());
    Chronicle next = new Chronicle(0, chronicle.legacy(orders));

    assertEquals(124, joined(next, Map.of(SUCCESSOR, did(4))));
    assertEquals(125, joined(next, Map.of(SUCCESSOR, did(4), LEADER, did(101))));
  }

  @Test
  void aNodeThatReturnsAddsToWhatItDidBefore() {
    joined(chronicle, Map.of(LEADER, did(100), LOST, did(20)));

    assertEquals(123, joined(chronicle, Map.of(LEADER, did(100), LOST, did(3))));
  }

  private static Usage did(long joins) {
    return new Usage(List.of(joins), 0, joins, joins, 0, 0, List.of());
  }

  private static long joined(Chronicle chronicle, Map<NodeId, Usage> usage) {
    Report report =
        new Report(
            Report.Roll.NONE,
            Activity.NONE,
            Report.NONE.load(),
            usage,
            Harvest.NONE,
            Optional.empty(),
            Optional.empty());
    return chronicle.record(1, Progress.Phase.RUNNING, report).joined();
  }
}
