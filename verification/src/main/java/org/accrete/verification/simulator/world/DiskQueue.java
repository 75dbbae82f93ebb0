package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.accrete.control.port.Hardware.DiskActivity;

/**
 * Gives a sick disk a speed. Its calls still take effect at once, but whatever made them must wait
 * here afterwards, until the disk would have moved their bytes.
 */
public final class DiskQueue {
  private record Call(long startNanos, long bytes, Runnable next) {}

  private final Timeline timeline;
  private final LongSupplier accessedBytes;
  private final Deque<Call> calls = new ArrayDeque<>();
  private final List<Long> limits = new ArrayList<>();
  private long busySince;
  private long busyNanos;
  private long schedule;

  /** {@code accessedBytes} counts what has been asked of the disk so far. */
  public DiskQueue(Timeline timeline, LongSupplier accessedBytes) {
    this.timeline = timeline;
    this.accessedBytes = accessedBytes;
  }

  /** Limits the disk's speed, or with 0 hangs it. Returns what ends that. */
  public Runnable limit(long bytesPerSecond) {
    limits.add(bytesPerSecond);
    serveNext();
    return () -> {
      limits.remove(Long.valueOf(bytesPerSecond));
      serveNext();
    };
  }

  boolean isSick() {
    return !limits.isEmpty();
  }

  long accessedBytes() {
    return accessedBytes.getAsLong();
  }

  /** Runs {@code next} once the disk has served the earlier calls, and moved so many bytes more. */
  void await(long bytes, Runnable next) {
    calls.add(new Call(timeline.now(), bytes, next));
    if (calls.size() == 1) {
      busySince = timeline.now();
      serveNext();
    }
  }

  DiskActivity activity() {
    return new DiskActivity(
        busyNanos + (calls.isEmpty() ? 0 : timeline.now() - busySince),
        accessedBytes() - calls.stream().mapToLong(Call::bytes).sum(),
        0,
        calls.isEmpty() ? 0 : timeline.now() - calls.getFirst().startNanos(),
        calls.stream().mapToLong(Call::bytes).max().orElse(0));
  }

  private void serveNext() {
    long current = ++schedule;
    long rate = limits.stream().min(Long::compare).orElse(Long.MAX_VALUE);
    if (!calls.isEmpty() && rate > 0) {
      timeline.after(
          calls.getFirst().bytes() * SECOND / rate,
          () -> {
            if (current == schedule) {
              finish(calls.removeFirst());
            }
          });
    }
  }

  private void finish(Call call) {
    busyNanos += calls.isEmpty() ? timeline.now() - busySince : 0;
    serveNext();
    call.next().run();
  }
}
