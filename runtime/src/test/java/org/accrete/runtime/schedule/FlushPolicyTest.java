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
    policy.isDueAtWave(20, false, 0, 0);
    assertTrue(policy.isDue(1, true, 1, 0));
    assertEquals(0, wakes);
  }

  @Test
  void aWideFrontierIsSentOnceTheNodeHoldsHalfOfItsShare() {
    policy.isDueAtWave(20_000, false, 0, 0);
    sibling.isDueAtWave(20_000, false, 0, 0);
    assertFalse(sibling.isDue(1, true, 500, 0));
    assertFalse(policy.isDue(1, true, 499, 0));
    assertTrue(policy.isDue(1, true, 500, 0));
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
  void aWaveThatBoundsRanksSendsHeldRows() {
    policy.isDueAtWave(20_000, false, 0, 0);
    assertFalse(policy.isDue(1, true, 5, 0));
    assertFalse(policy.isDueAtWave(20_000, false, 5, 1));
    assertTrue(policy.isDueAtWave(20_000, true, 5, 2));
  }

  @Test
  void aWaveThatFindsTheFrontierShrunkSendsHeldRows() {
    assertFalse(policy.isDueAtWave(20_000, false, 5, 0));
    assertTrue(policy.isDueAtWave(100, false, 5, 1));
  }

  private void assertHeldFor(long waitNanos, long fromNanos) {
    policy.isDueAtWave(20_000, false, 0, 0);
    assertFalse(policy.isDue(1, true, 5, fromNanos));
    assertEquals(waitNanos, policy.nanosToFlush(fromNanos));
    assertFalse(policy.isDue(1, true, 6, fromNanos + waitNanos - 1));
    assertTrue(policy.isDue(1, false, 6, fromNanos + waitNanos));
  }

  private FlushPolicy policyOf(int worker) {
    return new FlushPolicy(departures, worker, RuntimeLimits.standard(), 10, 0.1, 0);
  }
}
