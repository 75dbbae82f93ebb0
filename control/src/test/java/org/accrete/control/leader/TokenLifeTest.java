package org.accrete.control.leader;

import static org.accrete.control.api.Caller.OPERATOR;
import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Optional;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Members;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the leader stops taking a token. */
class TokenLifeTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final LeaderFixture cluster = new LeaderFixture();

  @ParameterizedTest
  @CsvSource({"0, 30", "0, -30", "1, 30", "1, -30"})
  void aTokenExpiresOnTimeThoughOneClockJumps(int node, int days) {
    long made = date();
    Origin token = Origin.of(ADA, 1, Optional.of(made + HOUR_MILLIS));
    assertTrue(admits(token));

    long error = Duration.ofDays(days).toMillis();
    for (int peer = 1; peer < 4; peer++) {
      cluster.peerWallErrorMillis.put(Members.id(peer), peer == node ? error : 0);
    }
    cluster.wallErrorMillis = node == 0 ? error : 0;
    assertTrue(admits(token));
    cluster.replaceLeader();
    assertTrue(admits(token));
    assertEquals((double) made, (double) date(), 60_000);

    cluster.pass(HOUR_MILLIS);
    assertFalse(admits(token));
  }

  @Test
  void aTokenOutlivesAJumpOfHalfTheClocks() {
    Origin token = Origin.of(ADA, 1, Optional.of(date() + HOUR_MILLIS));
    cluster.wallErrorMillis = 2 * HOUR_MILLIS;
    for (int peer = 1; peer < 4; peer++) {
      cluster.peerWallErrorMillis.put(Members.id(peer), peer == 1 ? 2 * HOUR_MILLIS : 0);
    }
    cluster.pass(20_000);
    ExpectedFailure.of(
        "bugs/token-expires-by-one-clock.md",
        "it expired early",
        () -> assertTrue(admits(token), "it expired early"));
  }

  @Test
  void anOperatorsTokenCanBeRevoked() {
    var revocation = new ClusterPolicy.Revocation(OPERATOR.analyst(), 7, 7);
    cluster.send(new LeaderRequest.ChangePolicy(OPERATOR, PolicyChange.of(revocation)));

    assertFalse(admits(Origin.of(OPERATOR, 7)));
    assertTrue(admits(Origin.of(OPERATOR, 8)));
  }

  private long date() {
    return cluster.ask(new LeaderRequest.FindDate(), LeaderReply.WallTime.class).millis();
  }

  private boolean admits(Origin origin) {
    var reply = cluster.deliver(new LeaderRequest.Admit(), Optional.of(origin));
    cluster.pass(50);
    return reply.get().orElseThrow() instanceof LeaderReply.Done;
  }
}
