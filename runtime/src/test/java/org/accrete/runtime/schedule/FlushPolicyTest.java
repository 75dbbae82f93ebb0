package org.accrete.runtime.schedule;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** An idle worker, which is one of ten. */
class FlushPolicyTest {
  private static final RuntimeLimits LIMITS = RuntimeLimits.standard();

  private final FlushPolicy policy = new FlushPolicy(LIMITS, 5, 0.1);

  @Test
  void aThinFrontierIsSentAtOnce() {
    policy.onWave(30);
    assertTrue(policy.isDue(1, true, 1, 0));
  }

  @Test
  void aWideFrontierIsSentInHalvesOfTheWorkersShare() {
    policy.onWave(20_000);
    assertFalse(policy.isDue(1, true, 999, 0));
    assertTrue(policy.holdsRows());
    assertTrue(policy.isDue(1, true, 1_000, 0));
    assertFalse(policy.holdsRows());
  }

  @Test
  void rowsAreNotHeldLongWhileNothingArrives() {
    long waitNanos = FlushPolicy.longestWaitNanos(LIMITS);
    policy.onWave(20_000);
    assertFalse(policy.isDue(1, true, 5, waitNanos));
    assertFalse(policy.isDue(1, true, 5, 2 * waitNanos - 1));
    assertTrue(policy.isDue(1, true, 5, 2 * waitNanos));
  }
}
