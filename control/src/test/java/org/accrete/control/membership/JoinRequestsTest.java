package org.accrete.control.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.junit.jupiter.api.Test;

class JoinRequestsTest {
  private final NodeIdentity node = Members.of(1, 1, 1).getFirst().identity();
  private final JoinRequests joinRequests =
      new JoinRequests(new ControlSender((_, _, _) -> {}), HeartbeatSettings.DEFAULT);

  @Test
  void aNodeThatCanSendButNotReceiveStaysOut() {
    joinRequests.request(node);
    assertEquals(List.of(), joinRequests.takeReady(0));
    joinRequests.probeAnswered(node.id(), node.incarnation() + 1, 0);
    assertEquals(List.of(), joinRequests.takeReady(0));
  }

  @Test
  void aFlappingNodeWaitsLongerEachTimeUntilItIsForgiven() {
    List<Long> waits = new ArrayList<>();
    long now = 0;
    for (int flap = 0; flap < 8; flap++) {
      waits.add(waitAfterEviction(now));
      now += waits.getLast();
    }
    assertEquals(List.of(0L, 1_000L, 2_000L, 4_000L, 8_000L, 16_000L, 30_000L, 30_000L), waits);
    assertEquals(0, waitAfterEviction(now + 600_000));
  }

  @Test
  void onlyTheProcessThatPausedForLongStaysOutAsLongAgain() {
    assertEquals(0, waitAfterEviction(0, 2, node.incarnation()));
    assertEquals(6_000, waitAfterEviction(600_000, 6, node.incarnation()));
    assertEquals(0, waitAfterEviction(1_200_000, 6, node.incarnation() - 1));
  }

  private long waitAfterEviction(long evictedAt) {
    return waitAfterEviction(evictedAt, 0, node.incarnation());
  }

  private long waitAfterEviction(long evictedAt, long silentSeconds, long incarnation) {
    joinRequests.evicted(
        FailureDetector.Failure.silent(node.id(), silentSeconds * 1_000_000_000),
        incarnation,
        evictedAt);
    for (long now = evictedAt; ; now += 100) {
      joinRequests.request(node);
      joinRequests.probeAnswered(node.id(), node.incarnation(), now);
      if (!joinRequests.takeReady(now).isEmpty()) {
        return now - evictedAt;
      }
    }
  }
}
