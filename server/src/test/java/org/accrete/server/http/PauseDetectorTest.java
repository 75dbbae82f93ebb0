package org.accrete.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private static final long HOUR_NANOS = 3_600_000_000_000L;

  private final PauseDetector pauses = new PauseDetector(0);
  private long now;

  @Test
  void whatIsSeenSoonAfterAPauseMayBeAsOldAsThePause() {
    run(100);
    assertEquals(now, pauses.earliestArrival(now));
    long pausedAt = now;
    now += HOUR_NANOS;
    assertEquals(pausedAt, pauses.earliestArrival(now));
    run(2);
    now += HOUR_NANOS;
    run(2);
    assertEquals(pausedAt, pauses.earliestArrival(now));
    run(100);
    assertEquals(now, pauses.earliestArrival(now));
  }

  private void run(int ticks) {
    for (int i = 0; i < ticks; i++) {
      now += PauseDetector.TICK_NANOS;
      pauses.tick(now);
    }
  }
}
