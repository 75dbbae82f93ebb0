package org.accrete.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
import org.accrete.server.security.Credentials;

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

  /** Ends the key of a leader's second record, which is of its last saved change. */
  private static final String SAVED = "-saved";

  /** After so long, the credentials' file system is reported as hung. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  /** Runs after a leader's record is written, and before anything is acknowledged. */
  public interface Fence {
    /** Throws unless this node is known to be of the cluster as it now is. */
    void check() throws IOException;
  }

  private final ScheduledExecutorService writer;
  private final Duration longestWait;
  private final AtomicBoolean writeQueued = new AtomicBoolean();
  private final AtomicBoolean failing = new AtomicBoolean();
  private final FolderIdentity folder;
  private final RecordFile file;
  private final RecordFile savedFile;
  private final NodeId self;
  private final Fence fence;
  private final Optional<HistoryPosition> inForce;
  private final LastSeen atStart;

  private final Path oneHostMarker;
  private volatile boolean mayHaveOutgrownAHost;
  private volatile boolean keepsRecord;
  private volatile boolean joined;
  private volatile CompletableFuture<Void> overdue = CompletableFuture.completedFuture(null);
  private volatile long writeAtNanos = System.nanoTime();

  /**
   * Adds to what the node's folder says of itself.
   *
   * @throws IOException if the records cannot be read, since the folder may then be an old one
   */
  public CoordinatorRecord(DataFolder data, Path credentials, NodeId self, Fence fence)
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
      Fence fence,
      ScheduledExecutorService writer,
      Duration longestWait)
      throws IOException {
    this.self = self;
    this.fence = fence;
    this.writer = writer;
    this.longestWait = longestWait;
    folder = data.identity();
    file = new RecordFile(credentials, data.id(self));
    savedFile = new RecordFile(credentials, data.id(self) + SAVED);
    oneHostMarker = new Credentials(credentials).oneHostMarker().toAbsolutePath();
    mayHaveOutgrownAHost = new Credentials(credentials).mayHaveOutgrownAHost();
    LastSeen own = folder.lastSeen();
    inForce = read().filter(position -> position.cluster() == own.position().cluster());
    keepsRecord = inForce.isPresent();
    atStart =
        inForce
            .filter(position -> position.version() > own.position().version())
            .map(position -> new LastSeen(position, own.coordinators()))
            .orElse(own);
  }

  /** The last change to a data set or to the policy that a leader recorded there, or 0. */
  public static long lastSavedVersion(Path credentials, long cluster) throws IOException {
    return RecordFile.readAll(credentials, SAVED).stream()
        .filter(position -> position.cluster() == cluster)
        .mapToLong(HistoryPosition::version)
        .max()
        .orElse(0);
  }

  @Override
  public LastSeen lastSeen() {
    return joined ? folder.lastSeen() : atStart;
  }

  @Override
  public Optional<HistoryPosition> recordedElsewhere() {
    return inForce.filter(_ -> !joined);
  }

  /** What this process has heard from a leader, and not merely read from its folder. */
  public Optional<HistoryPosition> followed() {
    return joined ? Optional.of(folder.lastSeen().position()) : Optional.empty();
  }

  @Override
  public Optional<String> reasonToDistrustOneHost() {
    if (!mayHaveOutgrownAHost || Files.exists(oneHostMarker)) {
      mayHaveOutgrownAHost = false;
      return Optional.empty();
    }
    return Optional.of(
        ("this cluster was made by release 0.1, and has all its coordinators on one host, which may"
             + " be an old image of a cluster that has grown since. No client is served until a"
             + " node of another host has returned. If the cluster never had another host, create"
             + " the empty file %s")
            .formatted(oneHostMarker));
  }

  @Override
  public void record(LastSeen latest) {
    folder.record(latest);
    joined = true;
    if (latest.coordinators().contains(self)) {
      keepsRecord = true;
    }
    if (keepsRecord && !writeQueued.getAndSet(true)) {
      var _ =
          writer.schedule(
              this::writeInBackground, writeAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public CompletableFuture<Void> sync() {
    CompletableFuture<Void> passed = new CompletableFuture<>();
    writer.execute(() -> passFence(passed));
    var _ =
        passed
            .copy()
            .orTimeout(longestWait.toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(_ -> {
              if (overdue.isDone()) {
                LOG.warning(describeOutage());
              }
              overdue = passed;
              return null;
            });
    return passed;
  }

  @Override
  public Optional<String> reasonNotSynced() {
    return overdue.isDone() ? Optional.empty() : Optional.of(describeOutage());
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

  private Optional<HistoryPosition> read() throws IOException {
    try {
      return file.read();
    } catch (IOException e) {
      throw new IOException(
          "%s cannot be read, so nothing shows that this is not an old folder: %s"
              .formatted(file.folder(), e),
          e);
    }
  }

  private void passFence(CompletableFuture<Void> passed) {
    write(List.of(file, savedFile));
    try {
      fence.check();
      passed.complete(null);
    } catch (IOException unknown) {
      var _ = writer.schedule(() -> passFence(passed), BETWEEN_WRITES_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void writeInBackground() {
    writeQueued.set(false);
    write(List.of(file));
  }

  private void write(List<RecordFile> files) {
    try {
      for (RecordFile each : joined ? files : List.<RecordFile>of()) {
        each.write(folder.lastSeen().position());
      }
      failing.set(false);
    } catch (IOException e) {
      warnOnce(e);
    }
    writeAtNanos = System.nanoTime() + BETWEEN_WRITES_NANOS;
  }

  private String describeOutage() {
    return ("the leader %s cannot use its credentials in %s, which would show whether the cluster"
            + " has moved. It serves no client until that folder is back")
        .formatted(self, file.folder().getParent());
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
