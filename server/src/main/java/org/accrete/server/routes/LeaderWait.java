package org.accrete.server.routes;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.accrete.control.api.Attendance;

/** Waits for a leader's reply only for as long as there seems to be a leader. */
final class LeaderWait {
  /** A leader usually replies sooner, and then no other node need be asked. */
  private static final Duration BEFORE_ROLL_CALL = Duration.ofMillis(100);

  private static final Duration FOR_AN_ELECTION = Duration.ofMillis(500);

  private LeaderWait() {}

  /** Returns nothing once the reply has come, or else who is there instead of a leader. */
  static Optional<Attendance> unlessAbsent(CompletableFuture<?> reply, LocalNode localNode) {
    while (!arrives(reply, BEFORE_ROLL_CALL)) {
      CompletableFuture<Attendance> rollCall = localNode.rollCall().get();
      Futures.await(CompletableFuture.anyOf(reply, rollCall));
      Attendance found = rollCall.getNow(null);
      if (found != null
          && !arrives(reply, found.lacksQuorum() ? Duration.ZERO : FOR_AN_ELECTION)
          && !found.hasLeader()) {
        return Optional.of(found);
      }
    }
    return Optional.empty();
  }

  private static boolean arrives(CompletableFuture<?> reply, Duration time) {
    return Futures.await(
        reply
            .handle((_, _) -> true)
            .completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS));
  }
}
