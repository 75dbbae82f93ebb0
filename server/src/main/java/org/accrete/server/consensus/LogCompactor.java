package org.accrete.server.consensus;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.logging.Logger;

/**
 * Takes a snapshot once the entries have outgrown the last one. Ratis only counts entries, and a
 * thousand large ones would fill a disk however little of them the state keeps.
 */
final class LogCompactor {
  private static final Logger LOG = Logger.getLogger(LogCompactor.class.getName());
  private static final long BETWEEN_CHECKS_NANOS = 500_000_000;

  /** Less is not worth a snapshot, which a follower that is a little behind must then fetch. */
  private static final long LEAST_BYTES = 6 << 20;

  /** A log that has stood still for so many checks is compacted at half that size. */
  private static final int QUIET_CHECKS = 10;

  private final LogFolder folder;
  private final RatisServer server;
  private final Executor executor;
  private CompletableFuture<?> check = CompletableFuture.completedFuture(null);
  private long seenIndex;
  private int quietChecks;
  private long checkedAtNanos = System.nanoTime();

  LogCompactor(LogFolder folder, RatisServer server, Executor executor) {
    this.folder = folder;
    this.server = server;
    this.executor = executor;
  }

  /** Begins a check in the background, if one is due. */
  void step() {
    if (check.isDone() && System.nanoTime() - checkedAtNanos > BETWEEN_CHECKS_NANOS) {
      checkedAtNanos = System.nanoTime();
      check = CompletableFuture.runAsync(this::compactIfLarge, executor);
    }
  }

  private void compactIfLarge() {
    try {
      long entryBytes =
          SegmentFile.in(folder.segments()).stream()
              .filter(segment -> !segment.isOpen())
              .mapToLong(segment -> segment.path().toFile().length())
              .sum();
      long snapshotBytes = server.snapshotFile().map(file -> file.toFile().length()).orElse(0L);
      // A leader that refuses work for lack of room adds no entries that would bring this about.
      quietChecks = server.committedIndex() == seenIndex ? quietChecks + 1 : 0;
      seenIndex = server.committedIndex();
      long leastBytes = quietChecks > QUIET_CHECKS ? LEAST_BYTES / 2 : LEAST_BYTES;
      if (entryBytes > Math.max(leastBytes, snapshotBytes) && server.restartGuard().proven()) {
        server.client().takeSnapshot(server.leads());
      }
    } catch (IOException e) {
      LOG.fine("could not compact the coordinators' log: " + e);
    }
  }
}
