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
 * Each analyst has only so many in the common queue, so nobody waits behind another's backlog.
 * There is one more place than an analyst may take, since a request may hold its place for long.
 */
final class ConcurrencyLimit {
  private static final long TIMEOUT_SECONDS = 20;

  private final int count;
  private final Semaphore free;
  private final Map<String, Semaphore> byAnalyst = new ConcurrentHashMap<>();

  ConcurrencyLimit(int count) {
    this.count = count;
    free = new Semaphore(count + 1, true);
  }

  <T> T run(Caller caller, Supplier<T> work) {
    Semaphore own = byAnalyst.computeIfAbsent(caller.analyst(), _ -> new Semaphore(count, true));
    return holding(own, () -> holding(free, work));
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
