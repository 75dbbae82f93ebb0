package org.accrete.server.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SignInCodesTest {
  private final SignInCodes signInCodes = new SignInCodes();

  @Test
  void aCodeGivesItsOwnTokenOnce() {
    String code = signInCodes.issue("vera's", Instant.EPOCH);
    signInCodes.issue("fritz's", Instant.EPOCH);
    assertEquals(Optional.of("vera's"), signInCodes.redeem(code, Instant.EPOCH));
    assertEquals(Optional.empty(), signInCodes.redeem(code, Instant.EPOCH));
  }

  @Test
  void aCodeExpires() {
    String code = signInCodes.issue("vera's", Instant.EPOCH);
    assertEquals(
        Optional.empty(), signInCodes.redeem(code, Instant.EPOCH.plus(SignInCodes.LIFETIME)));
  }
}
