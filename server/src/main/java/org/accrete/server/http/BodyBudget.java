package org.accrete.server.http;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the bytes of large request bodies in memory. Small ones never wait behind them. */
final class BodyBudget {
  static final int MAX_BODY_BYTES = 64 << 20;
  private static final int SMALL_BYTES = 32 << 10;
  private static final long TIMEOUT_SECONDS = 20;

  private final int totalBytes;
  private final Semaphore free;

  BodyBudget(long bytes) {
    totalBytes = (int) Math.min(bytes, Integer.MAX_VALUE);
    free = new Semaphore(totalBytes, true);
  }

  boolean acquire(int bytes) throws InterruptedException {
    return cost(bytes) == 0 || free.tryAcquire(cost(bytes), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  void release(int bytes) {
    free.release(cost(bytes));
  }

  private int cost(int bytes) {
    return bytes <= SMALL_BYTES ? 0 : Math.min(bytes, totalBytes);
  }
}
