package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.logging.Logger;
import org.accrete.server.process.ChecksummedFile;

/**
 * Checks the files that a running coordinator has finished writing. It needs them only to restart,
 * or to help another to catch up, and until then its memory has the state. So a new snapshot mends
 * them all: it replaces the old one, and the segments that it covers are deleted.
 */
final class LogScrubber {
  private static final Logger LOG = Logger.getLogger(LogScrubber.class.getName());
  private static final long USUAL_NANOS = 60_000_000_000L;
  private static final long URGENT_NANOS = 2_000_000_000L;

  private final LogFolder folder;
  private final RatisServer server;
  private final Executor executor;
  private CompletableFuture<?> pass = CompletableFuture.completedFuture(null);
  private volatile long checkedAtNanos = System.nanoTime();

  LogScrubber(LogFolder folder, RatisServer server, Executor executor) {
    this.folder = folder;
    this.server = server;
    this.executor = executor;
  }

  /**
   * Begins a pass in the background, if one is due.
   *
   * @param urgent whether another node may be waiting for these files
   */
  void step(boolean urgent) {
    if (pass.isDone()
        && System.nanoTime() - checkedAtNanos > (urgent ? URGENT_NANOS : USUAL_NANOS)) {
      pass = CompletableFuture.runAsync(this::scrub, executor);
    }
  }

  private void scrub() {
    try {
      Optional<Path> damaged = findDamage();
      if (damaged.isPresent()) {
        LOG.warning(damaged.get() + " is damaged; writing a new snapshot of the coordinators' log");
        server.client().takeSnapshot(server.leads());
      }
      folder.keepReserve();
    } catch (IOException e) {
      LOG.fine("could not scrub the coordinators' log: " + e);
    } finally {
      checkedAtNanos = System.nanoTime();
    }
  }

  private Optional<Path> findDamage() throws IOException {
    Optional<Path> snapshot = server.snapshotFile();
    if (snapshot.isPresent() && !isIntact(snapshot.get())) {
      return snapshot.filter(_ -> snapshot.equals(server.snapshotFile()));
    }
    for (SegmentFile file : SegmentFile.in(folder.segments())) {
      if (!file.isOpen()
          && file.read(_ -> {}).condition() != SegmentFile.Condition.INTACT
          && Files.exists(file.path())) {
        return Optional.of(file.path());
      }
    }
    return Optional.empty();
  }

  /** Writing another does no harm, so one that cannot be read counts as damaged. */
  private static boolean isIntact(Path snapshot) {
    try {
      return ChecksummedFile.isIntact(snapshot);
    } catch (IOException e) {
      return false;
    }
  }
}
