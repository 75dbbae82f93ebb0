package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.junit.jupiter.api.Test;

/** Tokens are made and revoked at nodes whose clocks differ. */
class RevocationTest extends QueryScenario {
  private static final long SLOW_CLOCK = 1_000;
  private static final long FAST_CLOCK = 9_000;

  @Test
  void aSlowClockRevokesTokensThatAFastOneMade() {
    long first = mint(FAST_CLOCK);
    long second = mint(SLOW_CLOCK);
    cluster.replaceLeader();
    ClusterPolicy policy = revoke(0, SLOW_CLOCK);
    assertThrows(Refusal.class, () -> policy.checkToken(ADA, first));
    assertThrows(Refusal.class, () -> policy.checkToken(ADA, second));
  }

  @Test
  void aFastClockRevokesNoLaterToken() {
    ClusterPolicy policy = revoke(0, FAST_CLOCK);
    long later = mint(SLOW_CLOCK);
    assertDoesNotThrow(() -> policy.checkToken(ADA, later));
  }

  @Test
  void oneTokenIsRevokedAloneEvenIfItHasNoSerial() {
    long leaked = mint(SLOW_CLOCK);
    long other = mint(SLOW_CLOCK);
    revoke(0, 0);
    ClusterPolicy policy = revoke(leaked, leaked);
    assertDoesNotThrow(() -> policy.checkToken(ADA, other));
  }

  @Test
  void aRepeatedRequestGivesATokenThatIsStillRevoked() {
    long first = mintAs("same", SLOW_CLOCK);
    revoke(0, SLOW_CLOCK);
    long other = mintAs("other", FAST_CLOCK);
    cluster.replaceLeader();

    assertEquals(List.of(first, other), List.of(mintAs("same", FAST_CLOCK), mintAs("other", 0)));
  }

  private long mintAs(String requestId, long clock) {
    var reply =
        cluster.deliver(
            new LeaderRequest.ChangePolicy(Caller.OPERATOR, PolicyChange.ofNewToken(clock)),
            Optional.of(Origin.of(Caller.OPERATOR, 1).withRequestId(requestId).withDigest("text")));
    cluster.pass(50);
    return ((LeaderReply.Policy) reply.get().orElseThrow()).policy().lastSerial();
  }

  private long mint(long clock) {
    return change(PolicyChange.ofNewToken(clock)).lastSerial();
  }

  private ClusterPolicy revoke(long first, long last) {
    return change(PolicyChange.of(new ClusterPolicy.Revocation(ADA.analyst(), first, last)));
  }

  private ClusterPolicy change(PolicyChange change) {
    LeaderRequest request = new LeaderRequest.ChangePolicy(Caller.OPERATOR, change);
    return cluster.ask(request, LeaderReply.Policy.class).policy();
  }
}
