package org.accrete.server.routes;

import java.time.Duration;
import java.util.function.Supplier;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.core.query.Cancellation;

/** Runs the parts of requests that compile a client's program, a few at a time and not for long. */
final class ProgramCompiler {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(10);

  /** A longer gap between two checks is taken for a pause of the process, and counts as this. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(1);

  private final ConcurrencyLimit slots;

  ProgramCompiler(LocalNode localNode) {
    slots = new ConcurrencyLimit(localNode.programsAtOnce());
  }

  <T> T run(Caller caller, Supplier<T> compilation) {
    return slots.run(caller, () -> Cancellation.run(new Deadline(), compilation));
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
