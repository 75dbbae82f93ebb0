package org.accrete.server.routes;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.server.process.ThreadPriority;

/**
 * Bounds how many requests hold decoded rows at once. The rest wait, and then are told to retry.
 */
final class ConcurrencyLimit {
  private static final long TIMEOUT_SECONDS = 20;

  private final Semaphore free;

  ConcurrencyLimit(int count) {
    free = new Semaphore(count, true);
  }

  <T> T run(Supplier<T> work) {
    try {
      if (!free.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw Refusal.unavailable("this node is busy with other rows");
      }
    } catch (InterruptedException e) {
      throw Futures.stopping();
    }
    try {
      ThreadPriority.lower();
      return work.get();
    } finally {
      free.release();
    }
  }
}
