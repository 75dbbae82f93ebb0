package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;

class RebalancingTest extends QueryScenario {

  @Test
  void aHandoverWaitsForALongStageToBeSealed() {
    long query = submit(ADA, request(REACH));
    cluster.pass(20_000);
    show(StageProgress.Phase.SEALING, StageUsage.NONE, 0, List.of());
    cluster.kill(3);
    cluster.start(LeaderFixture.NODES.get(3));
    cluster.pass(90_000);
    assertEquals(3, cluster.owners());
    seal(stage(query));
    assertEquals(4, cluster.owners());
  }

  @Test
  void aHandoverDoesNotWaitForCheckpointsOfShortStagesBesideALongOne() {
    submit(ADA, request(REACH));
    cluster.pass(40_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    cluster.oldestUncheckpointed = cluster.state().counters().nextTable();
    cluster.kill(3);
    cluster.start(LeaderFixture.NODES.get(3));
    assertEquals(3, cluster.owners());

    cluster.pass(65_000);

    assertEquals(4, cluster.owners());
  }
}
