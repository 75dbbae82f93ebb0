package org.accrete.cluster.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class InvitationsTest {
  private final Invitations invitations = new Invitations();

  @Test
  void aCodeGivesItsOwnTokenOnce() {
    String code = invitations.issue("vera's", Instant.EPOCH);
    invitations.issue("fritz's", Instant.EPOCH);
    assertEquals(Optional.of("vera's"), invitations.redeem(code, Instant.EPOCH));
    assertEquals(Optional.empty(), invitations.redeem(code, Instant.EPOCH));
  }

  @Test
  void aCodeExpires() {
    String code = invitations.issue("vera's", Instant.EPOCH);
    assertEquals(
        Optional.empty(), invitations.redeem(code, Instant.EPOCH.plus(Invitations.LIFETIME)));
  }
}
