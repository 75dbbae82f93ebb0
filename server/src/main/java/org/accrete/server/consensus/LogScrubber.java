package org.accrete.server.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.logging.Logger;
import org.accrete.server.consensus.SegmentFile.Condition;
import org.accrete.server.process.ChecksummedFile;
import org.apache.ratis.util.function.CheckedFunction;

/**
 * Checks the files that a running coordinator has finished writing. It needs them only to restart,
 * or to help another to catch up, and until then its memory has the state. So a new snapshot mends
 * them all: it replaces the old one, and the segments that it covers are deleted.
 */
final class LogScrubber {
  private static final Logger LOG = Logger.getLogger(LogScrubber.class.getName());
  private static final long USUAL_NANOS = 60_000_000_000L;
  private static final long URGENT_NANOS = 2_000_000_000L;

  interface Reader {
    InputStream open(Path file) throws IOException;
  }

  private final LogFolder folder;
  private final RatisServer server;
  private final Executor executor;
  private CompletableFuture<?> pass = CompletableFuture.completedFuture(null);
  private long deviceCheckedAtNanos = System.nanoTime();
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
    long now = System.nanoTime();
    if (!pass.isDone()) {
      return;
    }
    if (now - deviceCheckedAtNanos > USUAL_NANOS) {
      deviceCheckedAtNanos = now;
      pass = CompletableFuture.runAsync(() -> scrub(UncachedInput::open), executor);
    } else if (urgent && now - checkedAtNanos > URGENT_NANOS) {
      // These are the bytes that the other node would be sent.
      pass = CompletableFuture.runAsync(() -> scrub(Files::newInputStream), executor);
    }
  }

  private void scrub(Reader reader) {
    try {
      Optional<Path> snapshot = server.snapshotFile();
      Optional<Path> damaged = findDamage(folder, snapshot, reader);
      if (damaged.isPresent() && snapshot.equals(server.snapshotFile())) {
        LOG.warning(damaged.get() + " is damaged; writing a new snapshot of the coordinators' log");
        server.client().takeSnapshot(server.leads());
      }
      folder.reserve().keep();
    } catch (IOException e) {
      LOG.fine("could not scrub the coordinators' log: " + e);
    } finally {
      checkedAtNanos = System.nanoTime();
    }
  }

  /** Writing a snapshot does no harm, so a file that cannot be read counts as damaged. */
  static Optional<Path> findDamage(LogFolder folder, Optional<Path> snapshot, Reader reader)
      throws IOException {
    if (snapshot.isPresent() && !passes(snapshot.get(), reader, ChecksummedFile::isIntact)) {
      return snapshot;
    }
    return SegmentFile.in(folder.segments()).stream()
        .filter(file -> !file.isOpen())
        .filter(file ->
            !passes(
                file.path(),
                reader,
                in -> file.parse(in.readAllBytes(), _ -> {}).condition() == Condition.INTACT))
        .map(SegmentFile::path)
        .filter(Files::exists)
        .findFirst();
  }

  private static boolean passes(
      Path file, Reader reader, CheckedFunction<InputStream, Boolean, IOException> check) {
    try (InputStream in = reader.open(file)) {
      return check.apply(in);
    } catch (IOException e) {
      return false;
    }
  }
}
