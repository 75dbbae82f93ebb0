package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.state.Members;
import org.accrete.runtime.port.FusedOutcome;
import org.junit.jupiter.api.Test;

class LateNodesTest {
  private final LateNodes late = new LateNodes();
  private final SmallQuery.Attempt open = attempt(new CompletableFuture<>());

  @Test
  void aNodeThatKeepsEndingAttemptsIsNotAvoided() {
    SmallQuery.Attempt ended =
        attempt(CompletableFuture.completedFuture(new FusedOutcome.Interrupted()));
    for (long now = 0; now < 2_000; now += 200) {
      late.update(Set.of(), List.of(open), now);
      assertFalse(late.isAvoided(Members.id(1)));
      late.update(Set.of(), List.of(open, ended), now);
    }
  }

  @Test
  void aQuietNodeIsAvoidedForASecondOrWhileItIsSilent() {
    late.update(Set.of(), List.of(open), 250);
    late.update(Set.of(), List.of(), 1_200);
    assertTrue(late.isAvoided(Members.id(1)));

    late.update(Set.of(Members.id(1)), List.of(), 5_000);
    assertTrue(late.isAvoided(Members.id(1)));

    late.update(Set.of(), List.of(), 5_001);
    assertFalse(late.isAvoided(Members.id(1)));
  }

  private static SmallQuery.Attempt attempt(CompletableFuture<FusedOutcome> outcome) {
    return new SmallQuery.Attempt(Members.of(2, 1, 1).getLast().identity(), outcome, 0);
  }
}
