package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final Roster roster = new Roster(List.of("one", "two"));

  @Test
  void slackGrowsWhileAnswersAreLateAndGoesWhenTheyAreNot() {
    answer(20, Duration.ofMillis(-300));
    assertEquals(Duration.ZERO, roster.slack());
    answer(20, Duration.ofSeconds(1));
    assertTrue(roster.slack().toMillis() > 3_000);
    answer(60, Duration.ofMillis(-300));
    assertTrue(roster.slack().toMillis() < 10);
  }

  @Test
  void slackLeavesTimeToTryOtherNodes() {
    answer(20, Duration.ofHours(1));
    assertTrue(roster.slack().multipliedBy(3).compareTo(Client.USUAL_PATIENCE) < 0);
  }

  private void answer(int times, Duration late) {
    for (int i = 0; i < times; i++) {
      roster.answered(late.toNanos());
    }
  }
}
