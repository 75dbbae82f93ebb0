package org.accrete.cluster.consensus;

import java.io.IOException;
import java.time.Duration;

/**
 * Ends the life of a coordinator that has a leader and still does not catch up. Ratis can get stuck
 * without a word, and one that has no vote yet loses nothing by opening its log again.
 */
final class Headway {
  static final Duration PATIENCE = Duration.ofSeconds(20);

  private long steps;
  private long sinceNanos;

  Headway(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /**
   * Throws if it has been behind for too long with no step taken.
   *
   * @param taken any count that changes while it catches up
   */
  void check(Standing own, long taken, long nowNanos) throws IOException {
    if (own.proven() || own.leaderless() || taken != steps) {
      steps = taken;
      sinceNanos = nowNanos;
    } else if (nowNanos - sinceNanos > PATIENCE.toNanos()) {
      throw new IOException(
          "it has stopped catching up, with entries up to %d; opening it again"
              .formatted(own.lastIndex()));
    }
  }
}
