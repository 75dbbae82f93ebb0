package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.client.BoundToken;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.server.http.RequestHandler;
import org.accrete.server.security.TokenSigner;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
  private static final InetSocketAddress NODE =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 7100);

  private Instant wall = Instant.parse("2030-01-01T00:00:00Z");
  private final Instant agreed = wall;
  private long nanos;
  private final TokenSigner tokens = TokenSigner.random();
  private final Authenticator authenticator =
      new Authenticator(tokens, leader(Optional.empty()), () -> wall, () -> nanos);

  @Test
  void aLinkLastsFiveMinutesWhateverTheWallClockSays() {
    String early = authenticator.invite(showing(tokens.operator()));
    String late = authenticator.invite(showing(tokens.operator()));

    nanos = Duration.ofSeconds(299).toNanos();
    wall = wall.plus(Duration.ofHours(1));
    assertEquals(tokens.operator(), authenticator.redeem(early).token());

    nanos = Duration.ofSeconds(301).toNanos();
    wall = wall.minus(Duration.ofHours(2));
    assertThrows(Refusal.class, () -> authenticator.redeem(late));
  }

  @Test
  void theRefusalOfAnExpiredTokenIsProvenAndThatOfAForgedOneIsNot() {
    String expired = tokens.mint("vera", Optional.of(wall.minusSeconds(1)), 1);
    assertThrows(Refusal.class, () -> authenticator.verify(showing(expired)));
    assertEquals(
        Optional.of(BoundToken.proof(expired, NODE, "challenge")),
        authenticator.prove(showing(expired), "challenge"));
    assertEquals(Optional.empty(), authenticator.prove(showing("eve.0.forged"), "challenge"));
  }

  @Test
  void aTokenOutlivesAJumpOfItsNodesClock() {
    String token = tokens.mint("vera", Optional.of(wall.plus(Duration.ofDays(1))), 1);
    authenticator.verify(showing(token));
    wall = wall.plus(Duration.ofDays(30));
    assertEquals("vera", authenticator.verify(showing(token)).caller().analyst());
  }

  private static RequestHandler.Head showing(String token) {
    return new RequestHandler.Head("POST", "/api/v1/invitations", token, "", NODE, true);
  }

  /** Judges a token's expiry by the date that the other clocks agree on. */
  private ClusterService leader(Optional<Long> expiryMillis) {
    return (ClusterService)
        Proxy.newProxyInstance(
            AuthenticatorTest.class.getClassLoader(),
            new Class<?>[] {ClusterService.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "knownPolicy" -> Optional.of(ClusterPolicy.DEFAULT);
                  case "from" -> leader(((Origin) arguments[0]).tokenExpiryMillis());
                  default ->
                      expiryMillis.orElseThrow() > agreed.toEpochMilli()
                          ? CompletableFuture.completedFuture(null)
                          : CompletableFuture.failedFuture(
                              new Refusal(Refusal.Kind.UNAUTHENTICATED, "expired"));
                });
  }
}
