package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownNodesTest {
  private final KnownNodes knownNodes = new KnownNodes(List.of("one", "two"));

  @Test
  void slackGrowsWhileAnswersAreLateAndGoesWhenTheyAreNot() {
    answer(20, Duration.ofMillis(-300));
    assertEquals(Duration.ZERO, knownNodes.slack());
    answer(20, Duration.ofSeconds(1));
    assertTrue(knownNodes.slack().toMillis() > 3_000);
    answer(60, Duration.ofMillis(-300));
    assertTrue(knownNodes.slack().toMillis() < 10);
  }

  @Test
  void slackLeavesTimeToTryOtherNodes() {
    answer(20, Duration.ofHours(1));
    assertTrue(knownNodes.slack().multipliedBy(3).compareTo(Client.DEFAULT_TIMEOUT) < 0);
  }

  @Test
  void aNodeThatWasJoiningGetsWorkOnceItIsUpUnlessItHasFailedSince() {
    knownNodes.listed("three", false);
    knownNodes.listed("four", false);
    knownNodes.suspect("four");
    assertEquals(List.of("one", "two", "three", "four"), knownNodes.order(2));
    knownNodes.listed("three", true);
    knownNodes.listed("four", true);
    assertEquals(List.of("three", "one", "two", "four"), knownNodes.order(2));
  }

  private void answer(int times, Duration late) {
    for (int i = 0; i < times; i++) {
      knownNodes.answered(late.toNanos());
    }
  }
}
