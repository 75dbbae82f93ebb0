package org.accrete.server.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;

/**
 * A coordinator's high-water mark, kept outside its folder. If all coordinators were started on old
 * folders, nothing in those would show it, and the loads that they acknowledged would vanish when
 * the right folders returned.
 *
 * <p>So a coordinator also records how far it has got beside the credentials, and starts from the
 * later of the two positions. It then follows no log that lacks that position, and leads from none
 * that lacks either.
 *
 * <p>Only {@code accrete recover} gives a record up, since it makes another cluster.
 */
public final class CoordinatorRecord implements FolderIdentity, AutoCloseable {
  private static final Logger LOG = Logger.getLogger(CoordinatorRecord.class.getName());
  private static final long BETWEEN_WRITES_NANOS = 100_000_000;

  /** The credentials may be on a network file system, whose outage must not stop the cluster. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private final ScheduledExecutorService writer;
  private final Duration longestWait;
  private final AtomicBoolean writeQueued = new AtomicBoolean();
  private final AtomicBoolean failing = new AtomicBoolean();
  private final FolderIdentity folder;
  private final RecordFile file;
  private final NodeId self;
  private final Runnable fence;
  private final Optional<HistoryPosition> inForce;
  private final LastSeen atStart;

  private volatile boolean keepsRecord;
  private volatile boolean joined;
  private volatile CompletableFuture<Void> overdue = CompletableFuture.completedFuture(null);
  private volatile long writeAtNanos = System.nanoTime();

  /**
   * Adds to what the node's folder says of itself.
   *
   * @param fence runs after each write, before anything is acknowledged
   */
  public CoordinatorRecord(DataFolder data, Path credentials, NodeId self, Runnable fence)
      throws IOException {
    this(
        data,
        credentials,
        self,
        fence,
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("record").daemon().factory()),
        LONGEST_WAIT);
  }

  CoordinatorRecord(
      DataFolder data,
      Path credentials,
      NodeId self,
      Runnable fence,
      ScheduledExecutorService writer,
      Duration longestWait)
      throws IOException {
    this.self = self;
    this.fence = fence;
    this.writer = writer;
    this.longestWait = longestWait;
    folder = data.identity();
    file = new RecordFile(credentials, data.id(self));
    LastSeen own = folder.lastSeen();
    inForce = read().filter(position -> position.cluster() == own.position().cluster());
    keepsRecord = inForce.isPresent();
    atStart =
        inForce
            .filter(position -> position.version() > own.position().version())
            .map(position -> new LastSeen(position, own.coordinators()))
            .orElse(own);
  }

  @Override
  public LastSeen lastSeen() {
    return joined ? folder.lastSeen() : atStart;
  }

  @Override
  public Optional<HistoryPosition> recordedElsewhere() {
    return inForce.filter(_ -> !joined);
  }

  @Override
  public void record(LastSeen latest) {
    folder.record(latest);
    joined = true;
    if (latest.coordinators().contains(self)) {
      keepsRecord = true;
    }
    if (keepsRecord && !writeQueued.getAndSet(true)) {
      var _ = writer.schedule(this::write, writeAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public CompletableFuture<Void> sync() {
    if (!overdue.isDone()) {
      // The write that record() has queued follows as soon as the outage ends.
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> written = CompletableFuture.runAsync(this::write, writer);
    return written
        .copy()
        .orTimeout(longestWait.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(failure -> {
          overdue = written;
          warnOnce(failure);
          return null;
        });
  }

  @Override
  public void close() {
    writer.shutdown();
    try {
      var _ = writer.awaitTermination(longestWait.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<HistoryPosition> read() {
    try {
      return file.read();
    } catch (IOException e) {
      warnOnce(e);
      return Optional.empty();
    }
  }

  private void write() {
    writeQueued.set(false);
    try {
      if (joined) {
        file.write(folder.lastSeen().position());
      }
      failing.set(false);
    } catch (IOException e) {
      warnOnce(e);
    }
    fence.run();
    writeAtNanos = System.nanoTime() + BETWEEN_WRITES_NANOS;
  }

  private void warnOnce(Throwable cause) {
    if (!failing.getAndSet(true)) {
      LOG.warning(
          ("cannot write in %s (%s). Until this node can, it may not notice a start on an old"
                  + " folder")
              .formatted(file.folder(), cause));
    }
  }
}
