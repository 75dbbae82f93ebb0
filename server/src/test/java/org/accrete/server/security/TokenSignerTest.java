package org.accrete.server.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.junit.jupiter.api.Test;

class TokenSignerTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_800_000_000);

  private final TokenSigner tokens = TokenSigner.random();

  @Test
  void aTokenNamesItsHolderUntilItExpires() {
    String token = tokens.mint("v.rubin", Optional.of(NOW.plusSeconds(1)), 1);
    assertEquals(
        Optional.of(new Caller("v.rubin", false)),
        tokens.check(token).map(TokenSigner.Verified::caller));
    assertFalse(tokens.check(token).orElseThrow().hasExpiredBy(NOW));
    assertTrue(tokens.check(token).orElseThrow().hasExpiredBy(NOW.plusSeconds(1)));
    assertEquals(
        Optional.of(Caller.OPERATOR),
        tokens.check(tokens.operator()).map(TokenSigner.Verified::caller));
  }

  @Test
  void aNewSecretsOperatorDoesNotInheritARevocation() {
    TokenSigner renewed = TokenSigner.random();
    assertNotEquals(
        tokens.check(tokens.operator()).orElseThrow().serial(),
        renewed.check(renewed.operator()).orElseThrow().serial());
  }

  @Test
  void anAlteredOrForeignTokenIsWorthless() {
    String token = tokens.mint("ada", Optional.of(NOW.minusSeconds(1)), 1);
    String signature = token.substring(token.lastIndexOf('.'));
    for (String forged :
        List.of(
            "", "ada.0" + signature, "operator.0" + signature, TokenSigner.random().operator())) {
      assertEquals(Optional.empty(), tokens.check(forged), forged);
    }
  }
}
