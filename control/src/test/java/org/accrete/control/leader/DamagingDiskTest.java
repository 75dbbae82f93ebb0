package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.NODES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.runtime.port.StageFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A query that keeps meeting damage on one node does not recover for ever. */
class DamagingDiskTest extends QueryScenario {
  private long query;

  @BeforeEach
  void startAQuery() {
    query = submit(ADA, request(REACH));
    cluster.pass(1_000);
  }

  @Test
  void theThirdTimeTheNodeHoldsNothingUntilTheQueryHasEnded() {
    meetDamage(1, 2);
    cluster.pass(60_000);
    assertTrue(holdsAPartition(1));
    meetDamage(1, 1);
    cluster.pass(60_000);
    assertFalse(holdsAPartition(1));
    assertEquals("", finish(query).reason());
    cluster.pass(60_000);
    assertTrue(holdsAPartition(1));
  }

  @Test
  void ifItCannotBeSparedTheQueryFailsAndNamesIt() {
    meetDamage(1, 3);
    meetDamage(2, 20);
    String reason = cluster.state().get(QueryOutcome.class, query).reason();
    assertTrue(reason.contains("node " + NODES.get(2).id() + " keeps damaging"), reason);
  }

  private void meetDamage(int node, int times) {
    StageFailure failure =
        new StageFailure(StageFailure.Kind.CORRUPT_INPUT, NODES.get(node).id(), "a bad spill");
    for (int time = 0; time < times; time++) {
      long stage = cluster.state().get(RunningStage.class, query).id();
      cluster.decide(engine -> engine.failed(stage, cluster.state().epoch().number(), failure));
      cluster.pass(1_000);
    }
  }

  private boolean holdsAPartition(int node) {
    return cluster.state().view().placement().stream()
        .anyMatch(replicas -> replicas.holders().contains(NODES.get(node).id()));
  }
}
