package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.accrete.base.world.NodeId;
import org.accrete.control.message.Message;
import org.accrete.control.port.Timings;
import org.accrete.control.reign.ManualClock;
import org.accrete.control.state.Members;
import org.junit.jupiter.api.Test;

class VigilTest {
  private static final long LIMIT_NANOS = 300_000_000;
  private static final NodeId LEADER = Members.id(0);

  private final ManualClock clock = new ManualClock();
  private final Set<NodeId> suspected = new HashSet<>();
  private final Vigil vigil =
      new Vigil((leader, _) -> suspected.add(leader), Timings.DEFAULT, clock);

  VigilTest() {
    vigil.called(LEADER, new Message.Roll(LIMIT_NANOS));
  }

  @Test
  void aLeaderIsHeldToItsOwnLimitWhichItsSuccessorInherits() {
    pass(290);
    assertEquals(Set.of(), suspected);

    pass(10);
    assertEquals(Set.of(LEADER), suspected);
    assertEquals(OptionalLong.of(LIMIT_NANOS), vigil.handOver());
  }

  @Test
  void aRollCallThatWasEndedLeavesNoSuspicion() {
    vigil.called(LEADER, new Message.Roll(Timings.DEFAULT.silenceNanos()));
    pass(2_000);

    assertEquals(Set.of(), suspected);
    assertEquals(OptionalLong.empty(), vigil.handOver());
  }

  @Test
  void aCoordinatorThatWasPausedBlamesNobody() {
    clock.advance(1_000);
    pass(200);

    assertEquals(Set.of(), suspected);
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      clock.advance(10);
      vigil.step();
    }
  }
}
