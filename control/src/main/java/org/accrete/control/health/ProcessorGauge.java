package org.accrete.control.health;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.control.port.Hardware;
import org.accrete.control.port.Hardware.ProcessorTime;
import org.accrete.control.port.HeartbeatSettings;

/**
 * Measures this node's processors. A test could fit between two long pauses, so a run of those is
 * remembered, and fails every test until it is over.
 */
final class ProcessorGauge {
  /** Threads that want less than one part in this many of the time show nothing. */
  private static final int LEAST_DEMAND_DIVISOR = 10;

  /** A run of pauses goes on while the node runs for less than a pause's length divided by this. */
  private static final int RUNNING_DIVISOR = 3;

  private static final long LONGEST_GAP_NANOS = 10_000_000_000L;

  private final Hardware hardware;
  private final HeartbeatSettings timings;
  private ProcessorTime sampled;
  private long awakeAt;
  private long pausedNanos;
  private long pausingSince;
  private long pausingUntil;
  private int pauses;

  ProcessorGauge(Hardware hardware, HeartbeatSettings timings, long now) {
    this.hardware = hardware;
    this.timings = timings;
    sampled = hardware.processorTime();
    awakeAt = now;
    pausingUntil = now;
  }

  /** Must be called at every step. A long step of a busy leader is no pause. */
  void awake(long now) {
    long gapNanos = hardware.pausedNanos() - pausedNanos;
    pausedNanos += gapNanos;
    if (now - gapNanos > pausingUntil) {
      pauses = 0;
    }
    if (gapNanos > SpeedTest.DURATION_NANOS) {
      pausingSince = pauses++ == 0 ? now - gapNanos : pausingSince;
      pausingUntil = now + Math.min(gapNanos / RUNNING_DIVISOR, LONGEST_GAP_NANOS);
    } else if (pauses > 0) {
      // Brief pauses begin no run, but the node is not running during them either.
      pausingUntil =
          Math.min(pausingUntil + gapNanos + gapNanos / RUNNING_DIVISOR, now + LONGEST_GAP_NANOS);
    }
    awakeAt = now;
  }

  /** One pause, however long, is left to the failure detector. */
  boolean keepsPausing() {
    return pauses > 1 && awakeAt - pausingSince > 2 * timings.silenceNanos();
  }

  /** How many times longer than on free processors its work has taken, since the last sample. */
  double sampleSlowdown(long intervalNanos) {
    ProcessorTime before = sampled;
    sampled = hardware.processorTime();
    long wantedNanos = sampled.wantedNanos() - before.wantedNanos();
    if (keepsPausing()) {
      return Double.POSITIVE_INFINITY;
    }
    return wantedNanos < intervalNanos / LEAST_DEMAND_DIVISOR
        ? 1
        : (double) wantedNanos / Math.max(1, sampled.usedNanos() - before.usedNanos());
  }

  SpeedTest test(long id) {
    CompletableFuture<Double> speed = hardware.testProcessors(SpeedTest.DURATION_NANOS);
    return () ->
        keepsPausing()
            ? Optional.of(new TestResult(id, 0, awakeAt - pausingSince))
            : Optional.of(speed)
                .filter(CompletableFuture::isDone)
                .map(done -> new TestResult(id, done.join(), 0));
  }
}
