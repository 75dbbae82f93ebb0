package org.accrete.control.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.accrete.control.placement.Placement;
import org.accrete.control.placement.UsualSpeeds;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.ReplicaSet;
import org.junit.jupiter.api.Test;

class DeferredEveningTest {
  private final DeferredEvening deferral = new DeferredEvening();
  private final List<Member> members = new ArrayList<>(Members.of(40, 1, 2));

  @Test
  void aNodeThatWasSickWaitsForWorkButOneThatJoinsDoesNot() {
    assertEquals(0, waitMillisWithIdle(1));
    assertTrue(deferral.letsRest(members.getLast().id(), members));
    assertEquals(300_000, waitMillisWithIdle(1));

    waitMillisWithIdle(0);
    assertEquals(0, waitMillisWithIdle(1), "it has had work since");
  }

  @Test
  void soManyIdleNodesThatTheStagesWouldGainDoNotWait() {
    members.subList(25, 40).forEach(each -> deferral.letsRest(each.id(), members));
    assertEquals(0, waitMillisWithIdle(15));
  }

  @Test
  void aDrainDoesNotWait() {
    members.set(5, members.get(5).withDraining(true));
    assertEquals(0, waitMillisWithIdle(0));
  }

  @Test
  void nothingWaitsAmongFewNodes() {
    members.subList(19, 40).clear();
    assertFalse(deferral.letsRest(members.getLast().id(), members));
    assertEquals(0, waitMillisWithIdle(0));
  }

  private long waitMillisWithIdle(int idle) {
    List<Member> working = members.subList(0, members.size() - idle);
    List<ReplicaSet> now =
        Placement.repaired(Placement.fresh(240, members), working, Set.of(), (_, _) -> true);
    deferral.aim(now, Placement.balanced(now, members, new UsualSpeeds()), members);
    return deferral.millisAfter(0);
  }
}
