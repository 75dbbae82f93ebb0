package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.accrete.control.state.RunningStage;
import org.accrete.core.query.QueryState;
import org.accrete.core.testing.MethodHook;
import org.junit.jupiter.api.Test;

/** The defect that fails a query recurs while the leader records that failure. */
class LastingDefectTest extends QueryScenario {
  @Test
  void theQueryEndsAndTheLeaderGoesOn() {
    long doomed = submit(ADA, request(REACH));
    cluster.onDefect = _ -> {};
    cluster.clock.onReading =
        () -> {
          if (MethodHook.isInside("HistoryRecorder.stageEnded")) {
            throw new IllegalStateException("planted");
          }
        };
    seal(stage(doomed));
    cluster.clock.onReading = () -> {};

    assertFalse(cluster.isDeposed());
    assertEquals(QueryState.FAILED, cluster.status(doomed).state());
    assertEquals(0, cluster.state().count(RunningStage.class));
    assertEquals(QueryState.COMPLETE, finish(submit(BOB, request(REACH))).state());
    cluster.replaceLeader();
    assertEquals(QueryState.FAILED, cluster.status(doomed).state());
  }
}
