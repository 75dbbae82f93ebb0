package org.accrete.storage.files;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.accrete.core.env.Disk;

/**
 * Fsyncs, in the background, the files that nobody waits for: staged blocks and checkpoints.
 * Nothing depends on it for safety, but it bounds what a power cut to every machine undoes. Safe
 * for any thread.
 */
public final class BackgroundSync {
  /** Most checkpoints are deleted sooner. */
  private static final long DELAY_NANOS = 15_000_000_000L;

  /** A file that is still growing by then will reach the disk anyway, and is synced this often. */
  private static final long REPEAT_NANOS = DELAY_NANOS / 3;

  private final Disk disk;
  private final LongSupplier clock;
  private final Executor blocking;

  /** For each file that has lately been written to or synced. */
  private final Map<String, Long> dueNanos = new LinkedHashMap<>();

  private final Set<String> unsynced = new HashSet<>();

  private long nextLookNanos;
  private volatile boolean syncing;

  public BackgroundSync(Disk disk, LongSupplier clock, Executor blocking) {
    this.disk = disk;
    this.clock = clock;
    this.blocking = blocking;
    nextLookNanos = clock.getAsLong();
  }

  /** The file has been written to. */
  public synchronized void syncLater(String name) {
    dueNanos.putIfAbsent(name, clock.getAsLong() + DELAY_NANOS);
    unsynced.add(name);
  }

  /**
   * The file takes the place of others, which are deleted once it would survive a power cut. If a
   * power cut undoes that, they have only one byte.
   */
  public void replace(List<String> others, String name) {
    blocking.execute(() -> {
      sync(name);
      others.forEach(this::erase);
    });
  }

  public void deleteLater(List<String> names) {
    blocking.execute(() -> names.forEach(this::delete));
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
    long nowNanos = clock.getAsLong();
    if (syncing || nowNanos - nextLookNanos < 0) {
      return List.of();
    }
    // There may be thousands of files, and this is called at every step.
    nextLookNanos = nowNanos + REPEAT_NANOS / 20;
    dueNanos
        .entrySet()
        .removeIf(file -> nowNanos - file.getValue() >= 0 && !unsynced.contains(file.getKey()));
    List<String> due =
        dueNanos.entrySet().stream()
            .filter(file -> nowNanos - file.getValue() >= 0)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(unsynced::remove);
    due.forEach(name -> dueNanos.put(name, nowNanos + REPEAT_NANOS));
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

  /** A deletion cannot be synced, but a file's contents can. */
  private void erase(String name) {
    delete(name);
    try {
      disk.write(name, 0, MemorySegment.ofArray(new byte[1]));
      disk.sync(name);
    } catch (IOException refused) {
      // Its return would only cost time.
    }
    delete(name);
  }

  private void delete(String name) {
    try {
      disk.delete(name);
    } catch (IOException refused) {
      // The next process will find it.
    }
  }
}
