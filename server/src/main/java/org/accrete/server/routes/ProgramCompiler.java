package org.accrete.server.routes;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.core.query.Cancellation;

/**
 * Runs the parts of requests that compile a client's program. Small programs never wait. One that
 * proves large is started again when it has a slot, and may not take long.
 */
final class ProgramCompiler {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(10);

  /** A longer gap between two checks is taken for a pause of the process, and counts as this. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(1);

  private static final int SMALL_BODY_BYTES = 64 << 10;

  /** The compiler checks for cancellation about once for each token and each alternative. */
  private static final int SMALL_CHECKS = 20_000;

  private final ConcurrencyLimit slots;

  ProgramCompiler(LocalNode localNode) {
    slots = new ConcurrencyLimit(localNode.programsAtOnce());
  }

  <T> T run(RouteRequest request, Supplier<T> compilation) {
    if (request.body().length <= SMALL_BODY_BYTES) {
      AtomicInteger checks = new AtomicInteger();
      try {
        return Cancellation.run(
            () -> {
              if (checks.incrementAndGet() > SMALL_CHECKS) {
                throw new CancellationException();
              }
            },
            compilation);
      } catch (CancellationException _) {
        // It is not small after all.
      }
    }
    return slots.run(request.caller(), () -> Cancellation.run(new Deadline(), compilation));
  }

  private static final class Deadline implements Runnable {
    private long checkedAtNanos = System.nanoTime();
    private long usedNanos;

    @Override
    public void run() {
      long now = System.nanoTime();
      usedNanos += Math.min(now - checkedAtNanos, LONGEST_GAP.toNanos());
      checkedAtNanos = now;
      if (usedNanos > TIME_LIMIT.toNanos()) {
        throw Refusal.badRequest(
            "checking the program takes more than " + TIME_LIMIT.toSeconds() + " s; split it");
      }
    }
  }
}
