package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.runtime.port.LoadStats;
import org.accrete.runtime.port.StageProgress;
import org.junit.jupiter.api.Test;

class RebalancingTest extends QueryScenario {

  @Test
  void aHandoverWaitsForALongStageToBeSealed() {
    long query = submit(ADA, request(REACH));
    cluster.pass(20_000);
    show(StageProgress.Phase.SEALING, LoadStats.NONE, 0, List.of());
    cluster.kill(3);
    cluster.start(LeaderFixture.NODES.get(3));
    cluster.pass(90_000);
    assertEquals(3, cluster.owners());
    seal(stage(query));
    assertEquals(4, cluster.owners());
  }

  @Test
  void aHandoverWaitsForAStageToRecoverButNotForEver() {
    addSpareNodes();
    submit(ADA, request(REACH));
    cluster.pass(20_000);
    show(StageProgress.Phase.RECOVERING, LoadStats.NONE, 0, List.of());
    cluster.kill(3);
    cluster.start(LeaderFixture.NODES.get(3));
    cluster.pass(40_000);
    assertEquals(3, cluster.owners());
    cluster.pass(30_000);
    assertEquals(4, cluster.owners());
  }

  @Test
  void aReturningNodeWaitsALittleForAStageThatIsRedoing() {
    addSpareNodes();
    submit(ADA, request(REACH));
    cluster.progress =
        Optional.of(
            new StageProgress(
                0,
                StageProgress.Phase.RUNNING,
                -1,
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                LoadStats.NONE,
                List.of()));
    cluster.kill(3);
    cluster.pass(3_000);
    cluster.start(LeaderFixture.NODES.get(3));
    cluster.pass(10_000);
    assertEquals(11, cluster.state().view().live().size());
    cluster.pass(10_000);
    cluster.start(LeaderFixture.NODES.get(3));
    assertEquals(12, cluster.state().view().live().size());
  }

  /** They make the cluster one of twelve, and are drained so that they take no partition. */
  private void addSpareNodes() {
    for (Member spare : Members.of(12, 1, 1).subList(4, 12)) {
      cluster.start(spare.identity());
      cluster.ask(
          new LeaderRequest.Drain(Caller.OPERATOR, spare.id(), true), LeaderReply.Done.class);
    }
  }
}
