package org.accrete.server.http;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Notices that this process has been paused. The system goes on taking connections and requests
 * meanwhile, so for a while afterwards, one that seems new may be as old as the pause.
 */
final class PauseDetector {
  static final long TICK_NANOS = 50_000_000;
  private static final long PAUSE_NANOS = 300_000_000;

  /** Time to take what has piled up. It is counted in ticks, so that a second pause uses none. */
  private static final int TICKS_REMEMBERED = 40;

  private final Deque<Long> ticks = new ArrayDeque<>();

  PauseDetector(long nowNanos) {
    ticks.add(nowNanos);
  }

  synchronized void tick(long nowNanos) {
    ticks.add(nowNanos);
    if (ticks.size() > TICKS_REMEMBERED) {
      ticks.remove();
    }
  }

  /** When something that is first seen now may have arrived. */
  synchronized long earliestArrival(long nowNanos) {
    long before = ticks.getFirst();
    for (long tick : ticks) {
      if (tick - before > PAUSE_NANOS) {
        return before;
      }
      before = tick;
    }
    return nowNanos - before > PAUSE_NANOS ? before : nowNanos;
  }
}
