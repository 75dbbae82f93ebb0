package org.accrete.server.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class SignInCodesTest {
  private final SignInCodes signInCodes = new SignInCodes();

  @Test
  void aCodeGivesItsOwnTokenOnce() {
    String code = signInCodes.issue("vera's", 0);
    signInCodes.issue("fritz's", 0);
    assertEquals(Optional.of("vera's"), signInCodes.redeem(code, 0));
    assertEquals(Optional.empty(), signInCodes.redeem(code, 0));
  }

  @Test
  void aCodeExpires() {
    String code = signInCodes.issue("vera's", 0);
    assertEquals(Optional.empty(), signInCodes.redeem(code, SignInCodes.LIFETIME.toNanos()));
  }
}
