package org.accrete.server.routes;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.accrete.compiler.ProgramCache;
import org.accrete.control.api.Refusal;
import org.accrete.core.query.Cancellation;

/**
 * Runs the parts of requests that compile a client's program. A program that proves large is
 * started again when it has the heap and a slot, and may not take long.
 */
final class ProgramCompiler {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(10);

  /** A longer gap between two checks is taken for a pause of the process, and counts as this. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(1);

  private static final int SMALL_BODY_BYTES = 64 << 10;

  /** The compiler checks for cancellation about once for each token and each alternative. */
  private static final int SMALL_CHECKS = 20_000;

  /** The largest program or list of facts, while it is checked. */
  private static final long LARGE_PROGRAM_BYTES = 48 << 20;

  private static final long SMALL_PROGRAM_BYTES = 2 << 20;

  /** The body, its strings, its blocks and the request that goes to the leader. */
  private static final int COPIES_OF_BODY = 5;

  private static final int HEAP_PER_CACHE = 64;

  private final ConcurrencyLimit slots;

  private final ProgramCache programs;

  ProgramCompiler(LocalNode localNode) {
    slots = new ConcurrencyLimit(localNode.threads());
    programs = new ProgramCache(localNode.heap().leasableBytes() / HEAP_PER_CACHE);
  }

  /** For use within {@link #run}. */
  ProgramCache programs() {
    return programs;
  }

  /** What compiling a text of this length starts with. */
  static long heapBytes(long textBytes) {
    return COPIES_OF_BODY * textBytes
        + (textBytes <= SMALL_BODY_BYTES ? SMALL_PROGRAM_BYTES : LARGE_PROGRAM_BYTES);
  }

  /** Compiles what the request's body holds. */
  <T> T run(RouteRequest request, Supplier<T> compilation) {
    return run(request, request.body().length, compilation);
  }

  <T> T run(RouteRequest request, long textBytes, Supplier<T> compilation) {
    request.room().await(heapBytes(textBytes));
    T compiled = compile(request, textBytes, compilation);
    request.room().resize(COPIES_OF_BODY * textBytes);
    return compiled;
  }

  private <T> T compile(RouteRequest request, long textBytes, Supplier<T> compilation) {
    Deadline deadline = new Deadline();
    if (textBytes <= SMALL_BODY_BYTES) {
      AtomicInteger checks = new AtomicInteger();
      try {
        return Cancellation.run(
            () -> {
              deadline.run();
              if (checks.incrementAndGet() > SMALL_CHECKS) {
                throw new CancellationException();
              }
            },
            compilation);
      } catch (CancellationException _) {
        // It is not small after all.
        request.room().await(COPIES_OF_BODY * textBytes + LARGE_PROGRAM_BYTES);
      }
    }
    return slots.run(request.caller(), () -> Cancellation.run(deadline, compilation));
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
