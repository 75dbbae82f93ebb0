package org.accrete.runtime.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.runtime.exchange.Departures;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** Two idle workers of a node, which is one of ten. */
class FlushPolicyTest {
  private static final long MILLISECOND = 1_000_000;

  private int wakes;
  private final Departures departures = new Departures(List.of(() -> wakes++, () -> wakes++));
  private final FlushPolicy policy = policyOf(0);
  private final FlushPolicy sibling = policyOf(1);

  @Test
  void aThinFrontierIsSentAtOnce() {
    policy.onWave(20, false);
    assertTrue(policy.isDue(1, true, 1, 0));
    assertEquals(0, wakes);
  }

  @Test
  void aWideFrontierIsSentOnceTheNodeHoldsMostOfItsShare() {
    policy.onWave(20_000, false);
    sibling.onWave(20_000, false);
    assertFalse(sibling.isDue(1, true, 500, 0));
    assertFalse(policy.isDue(1, true, 999, 0));
    assertTrue(policy.isDue(1, true, 1_000, 0));
    assertEquals(1, wakes);
    assertTrue(sibling.isDue(1, false, 500, 0));
    assertEquals(Long.MAX_VALUE, sibling.nanosToFlush(0));
  }

  @Test
  void aYoungEvaluationHoldsRowsBriefly() {
    assertHeldFor(2 * MILLISECOND, 0);
  }

  @Test
  void anOlderOneHoldsThemForAFractionOfItsAge() {
    assertHeldFor(10 * MILLISECOND, 160 * MILLISECOND);
  }

  @Test
  void theLongestWaitFollowsTheNumberOfNodes() {
    assertHeldFor(20 * MILLISECOND, 60_000 * MILLISECOND);
  }

  @Test
  void onlyAWaveThatBoundsRanksSendsHeldRows() {
    policy.onWave(20_000, false);
    assertFalse(policy.isDue(1, true, 5, 0));
    policy.onWave(20_000, false);
    assertFalse(policy.isDue(1, true, 5, 1));
    policy.onWave(20_000, true);
    assertTrue(policy.isDue(1, false, 5, 2));
  }

  private void assertHeldFor(long waitNanos, long fromNanos) {
    policy.onWave(20_000, false);
    assertFalse(policy.isDue(1, true, 5, fromNanos));
    assertEquals(waitNanos, policy.nanosToFlush(fromNanos));
    assertFalse(policy.isDue(1, true, 6, fromNanos + waitNanos - 1));
    assertTrue(policy.isDue(1, false, 6, fromNanos + waitNanos));
  }

  private FlushPolicy policyOf(int worker) {
    return new FlushPolicy(departures, worker, RuntimeLimits.standard(), 10, 0.1, 0);
  }
}
