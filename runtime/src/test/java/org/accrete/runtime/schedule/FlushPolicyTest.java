package org.accrete.runtime.schedule;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** A worker in a deep recursion, which is one of ten. */
class FlushPolicyTest {
  private static final RuntimeLimits LIMITS = RuntimeLimits.standard();

  private final FlushPolicy policy = new FlushPolicy(LIMITS, 5, 0.1, true);

  @Test
  void aThinFrontierIsSentAtOnce() {
    policy.onWave(30, 0);
    assertTrue(policy.isDue(1, true, 1, 0));
  }

  @Test
  void aWideFrontierIsSentInHalvesOfTheWorkersShare() {
    policy.onWave(20_000, 0);
    assertFalse(policy.isDue(1, true, 999, 0));
    assertTrue(policy.holdsRows());
    assertTrue(policy.isDue(1, true, 1_000, 0));
    assertFalse(policy.holdsRows());
  }

  @Test
  void rowsAreNotHeldLongWhileNothingArrives() {
    long waitNanos = FlushPolicy.waitNanos(LIMITS);
    policy.onWave(20_000, 0);
    assertFalse(policy.isDue(1, true, 5, waitNanos));
    assertFalse(policy.isDue(1, true, 5, 2 * waitNanos - 1));
    assertTrue(policy.isDue(1, true, 5, 2 * waitNanos));
  }

  @Test
  void aWorkerThatGetsLittleFlushesNoMoreOftenThanABusyOneWould() {
    policy.worked(1_000_000);
    assertTrue(policy.isDue(1, true, 100, 0));
    policy.onWave(20_000, 0);
    assertFalse(policy.isDue(1, true, 5, 0));
    assertFalse(policy.isDue(1, true, 5, 9_999_999));
    assertTrue(policy.isDue(1, true, 5, 10_000_000));
  }

  @Test
  void aBusyWorkerKeepsTheOthersFed() {
    policy.onWave(20_000, 0);
    assertFalse(policy.isDue(LIMITS.stepRows(), false, 500, 0));
    assertTrue(policy.isDue(LIMITS.stepRows(), false, 1_000, 0));
  }
}
