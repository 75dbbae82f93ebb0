package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BusyMeterTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void eachWindowIsJudgedByItself() {
    AtomicLong idleNanos = new AtomicLong(90 * MILLISECOND);
    BusyMeter meter = new BusyMeter(idleNanos::get, 0);
    assertFalse(meter.isBusy(100 * MILLISECOND));
    idleNanos.addAndGet(10 * MILLISECOND);
    assertTrue(meter.isBusy(200 * MILLISECOND));
    idleNanos.addAndGet(10_000 * MILLISECOND);
    assertFalse(meter.isBusy(11_000 * MILLISECOND), "a lookup after a pause is not held back");
  }

  @Test
  void theShareFollowsALastingChangeButNotOneWindow() {
    AtomicLong idleNanos = new AtomicLong();
    BusyMeter meter = new BusyMeter(idleNanos::get, 0);

    assertEquals(0.25, meter.share(50 * MILLISECOND));
    assertEquals(1, meter.share(1000 * MILLISECOND));
    idleNanos.addAndGet(1000 * MILLISECOND);
    assertEquals(0, meter.share(2000 * MILLISECOND));
  }
}
