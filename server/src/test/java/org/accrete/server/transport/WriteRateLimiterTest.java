package org.accrete.server.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class WriteRateLimiterTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;

  private final WriteRateLimiter budget = new WriteRateLimiter(1_000, 0);

  @Test
  void linksThatAlwaysHaveMoreKeepToTheBudgetTogether() {
    PriorityQueue<Long> due = new PriorityQueue<>(Collections.nCopies(23, 0L));
    int writes = 0;
    for (long now; (now = due.remove()) < 10 * SECOND; writes++) {
      due.add(now + Math.max(MILLISECOND / 20, budget.spend(now)));
    }
    assertEquals(10_000, writes, 100);
  }

  @Test
  void aNodeWithTimeToSpareMayWriteTwiceAsOften() {
    int writes = 0;
    for (long now = 0; now < 10 * SECOND; writes++) {
      now += Math.max(MILLISECOND / 20, budget.spendHalf(now));
    }
    assertEquals(20_000, writes, 200);
  }

  @Test
  void neitherATrickleNorABurstAfterItIsHeldBack() {
    for (long now = 0; now < SECOND; now += 2 * MILLISECOND) {
      assertEquals(0, budget.spend(now));
    }
    for (int link = 0; link < 40; link++) {
      assertEquals(0, budget.spend(SECOND));
    }
  }

  @Test
  void aFloodLeavesOnlyAShortDebt() {
    for (int write = 0; write < 100_000; write++) {
      assertTrue(budget.spend(0) <= WriteRateLimiter.LONGEST_REST_NANOS);
    }
    assertEquals(0, budget.spend(2 * WriteRateLimiter.LONGEST_REST_NANOS));
  }
}
