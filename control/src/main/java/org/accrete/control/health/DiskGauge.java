package org.accrete.control.health;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.control.port.Hardware;
import org.accrete.control.port.Hardware.DiskActivity;
import org.accrete.core.env.Disk;
import org.accrete.core.env.Scheduler;

/** Measures this node's disk, and never waits for it. */
final class DiskGauge {
  private static final String FILE = "health/speed-test";
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int FILE_BYTES = 2 << 20;

  /** A call that takes longer may be hung. A test waits only a little longer. */
  private static final long STALL_NANOS = 1_000_000_000;

  /** Paging explains no stall this long. A test's own reads count as paging, and would hide it. */
  private static final long HANG_NANOS = 5 * STALL_NANOS;

  private final Hardware hardware;
  private final Disk disk;
  private final Scheduler scheduler;
  private final Runnable waker;
  private DiskActivity sampled;
  private CompletableFuture<Boolean> exercised = CompletableFuture.completedFuture(true);

  DiskGauge(Hardware hardware, Disk disk, Scheduler scheduler, Runnable waker) {
    this.hardware = hardware;
    this.disk = disk;
    this.scheduler = scheduler;
    this.waker = waker;
    deleteFile();
    sampled = hardware.diskActivity();
  }

  /**
   * How many times slower than a healthy disk it has been since the last sample, if it was busy.
   */
  double sampleSlowdown(long intervalNanos) {
    DiskActivity before = sampled;
    sampled = hardware.diskActivity();
    long busyNanos = sampled.busyNanos() - before.busyNanos();
    return busyNanos < intervalNanos / 2 && sampled.oldestCallNanos() < HANG_NANOS
        ? 1
        : Speeds.healthyRate(Resource.DISK) / rate(before, sampled, busyNanos);
  }

  SpeedTest test(long id) {
    return new DiskTest(id);
  }

  /**
   * Writes to the page cache go on while syncs hang, so they do not make up for a stalled call. The
   * sync of a large file, or heavy paging, may explain it.
   */
  private static double rate(DiskActivity before, DiskActivity after, long nanos) {
    long pagedBytes =
        after.oldestCallNanos() < HANG_NANOS ? after.pagedBytes() - before.pagedBytes() : 0;
    return Speeds.perSecond(pagedBytes, nanos)
        + (stalledNanos(after) > 0
            ? Speeds.perSecond(after.largestCallBytes(), after.oldestCallNanos())
            : Speeds.perSecond(after.bytes() - before.bytes(), nanos));
  }

  private static long stalledNanos(DiskActivity activity) {
    return activity.oldestCallNanos() < STALL_NANOS ? 0 : activity.oldestCallNanos();
  }

  /** Writes a file, syncs it and reads it from the device. Says false if the disk refuses. */
  private boolean exercise() {
    MemorySegment chunk = MemorySegment.ofArray(new byte[CHUNK_BYTES]);
    try {
      if (disk.freeBytes() < 2 * FILE_BYTES) {
        return false;
      }
      for (long position = 0; position < FILE_BYTES; position += CHUNK_BYTES) {
        disk.write(FILE, position, chunk);
      }
      disk.sync(FILE);
      for (long position = 0; position < FILE_BYTES; position += CHUNK_BYTES) {
        disk.readUncached(FILE, position, chunk);
      }
      return true;
    } catch (IOException refused) {
      return false;
    } finally {
      deleteFile();
    }
  }

  private void deleteFile() {
    try {
      disk.delete(FILE);
    } catch (IOException refused) {
      // The next test overwrites it.
    }
  }

  private final class DiskTest implements SpeedTest {
    private final long id;
    private final long startNanos = scheduler.nanos();
    private final DiskActivity before = hardware.diskActivity();
    private boolean begun;

    DiskTest(long id) {
      this.id = id;
    }

    @Override
    public Optional<TestResult> poll() {
      // A hung disk must not take one more thread with each test.
      if (!begun && exercised.isDone()) {
        begun = true;
        exercised = CompletableFuture.supplyAsync(DiskGauge.this::exercise, scheduler::blocking);
        var _ = exercised.thenRun(waker);
      }
      long elapsedNanos = scheduler.nanos() - startNanos;
      if (exercised.isDone() && !exercised.join()) {
        // A disk that is full or broken is dealt with as such.
        return Optional.of(new TestResult(id, Speeds.healthyRate(Resource.DISK), 0));
      } else if (!exercised.isDone() && elapsedNanos < STALL_NANOS + DURATION_NANOS / 2) {
        return Optional.empty();
      }
      DiskActivity after = hardware.diskActivity();
      return Optional.of(
          new TestResult(id, rate(before, after, elapsedNanos), stalledNanos(after)));
    }
  }
}
