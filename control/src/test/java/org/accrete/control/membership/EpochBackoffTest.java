package org.accrete.control.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EpochBackoffTest {
  private final EpochBackoff backoff = new EpochBackoff();
  private long nowMillis;

  @Test
  void linksThatKeepBreakingWaitLongerAndLongerUntilThereIsALull() {
    assertEquals(
        List.of(0L, 0L, 0L, 250L, 500L, 1_000L, 2_000L, 4_000L, 4_000L),
        Stream.generate(() -> waitAfter(100)).limit(9).toList());
    assertEquals(0, waitAfter(3_000));
  }

  private long waitAfter(long calmMillis) {
    nowMillis += calmMillis;
    long brokeMillis = nowMillis;
    while (!backoff.allows(brokeMillis, nowMillis)) {
      nowMillis += 10;
    }
    return nowMillis - brokeMillis;
  }
}
