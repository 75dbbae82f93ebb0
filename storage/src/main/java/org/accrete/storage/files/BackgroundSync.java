package org.accrete.storage.files;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.accrete.core.env.Disk;

/**
 * Fsyncs, in the background, the files that nobody waits for: indexes and checkpoints. Nothing
 * depends on it for safety, but it bounds what a power cut to every machine undoes. Safe for any
 * thread.
 */
public final class BackgroundSync {
  /** Most checkpoints are deleted sooner, and most answers do not have to queue behind an index. */
  private static final long DELAY_NANOS = 15_000_000_000L;

  private final Disk disk;
  private final LongSupplier clock;
  private final Executor blocking;

  /** Oldest first, and at most one for each file that was written to. */
  private final Map<String, Long> dueNanos = new LinkedHashMap<>();

  private volatile boolean syncing;

  public BackgroundSync(Disk disk, LongSupplier clock, Executor blocking) {
    this.disk = disk;
    this.clock = clock;
    this.blocking = blocking;
  }

  /** The file has been written to. */
  public synchronized void syncLater(String name) {
    dueNanos.putIfAbsent(name, clock.getAsLong() + DELAY_NANOS);
  }

  /** The file takes the place of others, which are deleted once it would survive a power cut. */
  public void replace(List<String> others, String name) {
    blocking.execute(() -> {
      sync(name);
      others.forEach(this::delete);
    });
  }

  /** Starts on the files that are due, unless the last ones are still being synced. */
  public void advance() {
    List<String> due = takeDue();
    if (!due.isEmpty()) {
      blocking.execute(() -> {
        due.forEach(this::sync);
        syncing = false;
      });
    }
  }

  private synchronized List<String> takeDue() {
    if (syncing || dueNanos.isEmpty()) {
      return List.of();
    }
    long nowNanos = clock.getAsLong();
    List<String> due =
        dueNanos.entrySet().stream()
            .takeWhile(file -> nowNanos - file.getValue() >= 0)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(dueNanos::remove);
    syncing = !due.isEmpty();
    return due;
  }

  private void sync(String name) {
    try {
      disk.sync(name);
    } catch (IOException deletedOrRefused) {
      // Checksums will tell what is left of it.
    }
  }

  private void delete(String name) {
    try {
      disk.delete(name);
    } catch (IOException refused) {
      // The next process will find it.
    }
  }
}
