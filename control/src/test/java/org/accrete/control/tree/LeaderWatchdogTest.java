package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.Timings;
import org.accrete.control.state.Members;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.Test;

class LeaderWatchdogTest {
  private static final long LIMIT_NANOS = 300_000_000;
  private static final NodeId LEADER = Members.id(0);

  private final ManualClock clock = new ManualClock();
  private final Set<NodeId> suspected = new HashSet<>();
  private final LeaderWatchdog watchdog =
      new LeaderWatchdog((leader, _) -> suspected.add(leader), Timings.DEFAULT, clock);

  LeaderWatchdogTest() {
    watchdog.probed(LEADER, new ControlMessage.FastProbe(LIMIT_NANOS));
  }

  @Test
  void aLeaderIsHeldToItsOwnLimitWhichItsSuccessorInherits() {
    pass(290);
    assertEquals(Set.of(), suspected);

    pass(10);
    assertEquals(Set.of(LEADER), suspected);
    assertEquals(OptionalLong.of(LIMIT_NANOS), watchdog.handOver());
  }

  @Test
  void aRollCallThatWasEndedLeavesNoSuspicion() {
    watchdog.probed(LEADER, new ControlMessage.FastProbe(Timings.DEFAULT.silenceNanos()));
    pass(2_000);

    assertEquals(Set.of(), suspected);
    assertEquals(OptionalLong.empty(), watchdog.handOver());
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
      watchdog.step();
    }
  }
}
