package org.accrete.server.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Holds a link back after a write, so that its next one is larger. In a large cluster each link
 * gets a trickle, and a packet costs both ends far more than its bytes do.
 *
 * <p>The delay is in proportion to the write. So a steady flow gathers into large writes, while the
 * few bytes that a deep query is waiting for are hardly delayed.
 */
final class WriteCoalescer {
  /** A flow of over 100 kB a second makes each delay longer than the last. */
  private static final long NANOS_PER_BYTE = 10_000;

  private final EventLoop loop;
  private final Runnable resume;
  private final AtomicBoolean resting = new AtomicBoolean();
  private long untilNanos = System.nanoTime();
  private @Nullable Future<?> alarm;

  /** {@code resume} is run once after each call of {@link #isDelaying} that says yes. */
  WriteCoalescer(EventLoop loop, Runnable resume) {
    this.loop = loop;
    this.resume = resume;
  }

  /** The write earns a delay of {@code longestNanos} at most, but a debt is always sat out. */
  void wrote(int bytes, long debtNanos, long longestNanos) {
    long earnedNanos = Math.min(longestNanos, bytes * NANOS_PER_BYTE);
    untilNanos = System.nanoTime() + Math.max(debtNanos, earnedNanos);
  }

  boolean isDelaying() {
    long leftNanos = untilNanos - System.nanoTime();
    if (leftNanos > 0) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      resting.set(true);
      alarm = loop.schedule(this::end, leftNanos, TimeUnit.NANOSECONDS);
    }
    return leftNanos > 0;
  }

  /** Safe for any thread. */
  void end() {
    if (resting.compareAndSet(true, false)) {
      resume.run();
    }
  }
}
