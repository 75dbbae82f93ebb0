package org.accrete.server.process;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.accrete.storage.local.FileDisk;

/**
 * What {@code --disk} leaves for tables, checkpoints and spills. The coordinators' log is never
 * refused, since a drop needs it, so it is measured, and has a margin to grow into. Safe for any
 * thread.
 */
public final class StoreLimit implements LongSupplier {
  /** Any node may become a coordinator, and then needs this for a new log and its own reserve. */
  private static final long LEAST_LOG_BYTES = 12 << 20;

  /**
   * The catalogue's budgets come to 1 GiB at most. The log holds one snapshot of that, as much
   * again in entries, the next snapshot, and the entries that arrive while it is written.
   */
  private static final long MOST_LOG_BYTES = 4L << 30;

  /** Under a small limit the margin is this fraction instead. */
  private static final int MARGIN_DIVISOR = 16;

  private static final long MEASURING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path consensus;
  private final long diskBytes;
  private volatile long logBytes;
  private volatile long measuredNanos = System.nanoTime();

  private StoreLimit(Path consensus, long diskBytes) {
    this.consensus = consensus;
    this.diskBytes = diskBytes;
    logBytes = bytesIn(consensus.toFile());
  }

  /**
   * The limit in bytes, at each moment.
   *
   * @param diskBytes the most that the node's folder may take; 0 for no limit
   */
  public static LongSupplier of(Path consensus, long diskBytes) {
    return diskBytes > 0 ? new StoreLimit(consensus, diskBytes) : FileDisk.NO_LIMIT;
  }

  @Override
  public long getAsLong() {
    long now = System.nanoTime();
    if (now - measuredNanos > MEASURING_NANOS) {
      measuredNanos = now;
      logBytes = bytesIn(consensus.toFile());
    }
    long setAside =
        Math.max(LEAST_LOG_BYTES, logBytes) + Math.min(MOST_LOG_BYTES, diskBytes / MARGIN_DIVISOR);
    return Math.max(0, diskBytes - setAside);
  }

  /** A file that vanishes meanwhile counts as empty. */
  private static long bytesIn(File file) {
    File[] inside = file.listFiles();
    return inside == null
        ? file.length()
        : Arrays.stream(inside).mapToLong(StoreLimit::bytesIn).sum();
  }
}
