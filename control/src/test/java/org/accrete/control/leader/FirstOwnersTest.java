package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import org.accrete.control.state.RunningStage;
import org.junit.jupiter.api.Test;

/** The partitions that share an allowance of symbols stay the same through a query's faults. */
class FirstOwnersTest extends QueryScenario {
  @Test
  void aLeaderThatTakesOverBetweenTwoStagesKnowsThem() {
    long query = submit(ADA, request(REACH));
    RunningStage first = stage(query);
    assertEquals(List.of(0, 1, 2, 3), first.firstOwners());
    cluster.pass(21_000);
    cluster.kill(3);
    assertEquals(3, cluster.owners());

    cluster.holdsPlans = true;
    seal(stage(query));
    assertEquals(List.of(), cluster.state().all(RunningStage.class));
    cluster.holdsPlans = false;
    cluster.replaceLeader();
    cluster.pass(1_000);

    assertNotEquals(first.id(), stage(query).id());
    assertEquals(first.firstOwners(), stage(query).firstOwners());
  }
}
