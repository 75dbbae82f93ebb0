package org.accrete.server.routes;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.server.process.ThreadPriority;

/**
 * Bounds how many requests do some costly thing at once. The rest wait, and then are told to retry.
 * A request may hold its place for long, so each analyst's first has a place from a pool of its
 * own. Only their further requests compete for the common places.
 */
final class ConcurrencyLimit {
  private static final long TIMEOUT_SECONDS = 20;
  private static final int USUAL_ANALYSTS = 64;

  private record Share(Semaphore all, Semaphore first) {}

  private final int count;
  private final Semaphore firstPlaces;
  private final Semaphore commonPlaces;
  private final Map<String, Share> byAnalyst = new ConcurrentHashMap<>();

  /** For work whose heap is reserved. One analyst may have {@code count} places. */
  ConcurrencyLimit(int count) {
    this(count, USUAL_ANALYSTS);
  }

  /** One that serves no more than so many analysts at once. */
  ConcurrencyLimit(int count, int analysts) {
    this.count = count;
    firstPlaces = new Semaphore(analysts, true);
    commonPlaces = new Semaphore(count - 1, true);
  }

  <T> T run(Caller caller, Supplier<T> work) {
    Share own =
        byAnalyst.computeIfAbsent(
            caller.analyst(), _ -> new Share(new Semaphore(count, true), new Semaphore(1)));
    return holding(
        own.all(),
        () -> {
          if (!own.first().tryAcquire()) {
            return holding(commonPlaces, work);
          }
          try {
            return holding(firstPlaces, work);
          } finally {
            own.first().release();
          }
        });
  }

  private static <T> T holding(Semaphore permits, Supplier<T> work) {
    try {
      if (!permits.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw Refusal.unavailable("this node is busy with other requests");
      }
    } catch (InterruptedException e) {
      throw Futures.stopping();
    }
    try {
      return work.get();
    } finally {
      permits.release();
    }
  }

  /** As {@link #run}, for bulk work. The thread's priority stays low. */
  <T> T runInBackground(Caller caller, Supplier<T> work) {
    ThreadPriority.lower();
    return run(caller, work);
  }
}
