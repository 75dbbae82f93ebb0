package org.accrete.server.process;

import java.io.IOException;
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

/**
 * A coordinator's high-water mark, kept outside its folder. If all coordinators were started on old
 * or empty folders, nothing in those would show it, and the loads that they acknowledged would
 * vanish when the right folders returned.
 *
 * <p>So a coordinator also records how far it has got beside the credentials, and starts from the
 * later of the two positions. It then follows no log that lacks that position, and leads from none
 * that lacks either.
 *
 * <p>The operator gives the record up by deleting the folder's {@code last-seen}. A backup that
 * merely lacks that file must not do the same. So each start copies the record into a folder that
 * is behind it, and the deletion counts only in a folder that has that position.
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
  private final Optional<HistoryPosition> inForce;
  private final LastSeen atStart;
  private final Optional<String> reasonNotToFound;
  private volatile boolean keepsRecord;
  private volatile boolean joined;
  private volatile CompletableFuture<Void> overdue = CompletableFuture.completedFuture(null);
  private volatile long writeAtNanos = System.nanoTime();

  /** Adds to what the node's folder says of itself. The seeds are the cluster's founders. */
  public CoordinatorRecord(DataFolder data, Path credentials, NodeId self, List<NodeId> seeds) {
    this(
        data,
        credentials,
        self,
        seeds,
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("record").daemon().factory()),
        LONGEST_WAIT);
  }

  CoordinatorRecord(
      DataFolder data,
      Path credentials,
      NodeId self,
      List<NodeId> seeds,
      ScheduledExecutorService writer,
      Duration longestWait) {
    this.self = self;
    this.writer = writer;
    this.longestWait = longestWait;
    folder = data.identity();
    file = new RecordFile(credentials, self, data.root(), seeds);
    boolean founder = seeds.contains(self);
    boolean couldFound = founder && !folder.lastSeen().position().hasCluster();
    Optional<HistoryPosition> recorded = Optional.empty();
    Optional<String> reason = Optional.empty();
    try {
      recorded = file.read();
      if (recorded.isPresent() && isGivenUp(recorded.get(), data)) {
        recorded = Optional.of(folder.lastSeen().position());
        file.write(recorded.get());
      }
      if (couldFound && recorded.isEmpty()) {
        file.requireWritable();
      }
    } catch (IOException e) {
      reason = Optional.of(describeFailure(e));
    }
    keepsRecord = founder || recorded.isPresent();
    HistoryPosition own = folder.lastSeen().position();
    inForce = recorded.filter(position -> couldFound || position.cluster() == own.cluster());
    atStart =
        inForce
            .filter(position -> couldFound || position.version() > own.version())
            .map(position -> new LastSeen(position, folder.lastSeen().coordinators()))
            .orElse(folder.lastSeen());
    if (own.hasCluster() && !atStart.position().equals(own)) {
      folder.record(atStart);
    }
    reasonNotToFound = reason.or(this::describeEmptyFolder).filter(_ -> couldFound);
    reasonNotToFound.ifPresent(LOG::warning);
  }

  /** Why this node founds no cluster, until it has joined one. */
  public Optional<String> obstacle() {
    return reasonNotToFound.filter(_ -> !joined);
  }

  @Override
  public boolean mayFound() {
    return reasonNotToFound.isEmpty() && folder.mayFound();
  }

  @Override
  public LastSeen lastSeen() {
    return joined ? folder.lastSeen() : atStart;
  }

  @Override
  public Optional<HistoryPosition> recordedElsewhere() {
    return inForce.filter(_ -> !joined);
  }

  /** Only joining writes the record, so a start on another cluster's folder leaves it alone. */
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

  /** Whether the folder had reached the recorded position when it lost its {@code last-seen}. */
  private static boolean isGivenUp(HistoryPosition recorded, DataFolder data) {
    return data.givenUp()
        .filter(own -> own.cluster() == recorded.cluster() && own.term() == recorded.term())
        .filter(own -> own.version() >= recorded.version())
        .isPresent();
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
    writeAtNanos = System.nanoTime() + BETWEEN_WRITES_NANOS;
  }

  private void warnOnce(Throwable cause) {
    if (!failing.getAndSet(true)) {
      LOG.warning(
          ("cannot write in %s (%s). Until this node can, it may not notice a start on an old or"
                  + " empty folder")
              .formatted(file.folder(), cause));
    }
  }

  private String describeFailure(IOException cause) {
    return ("this node founds no cluster, since it cannot keep a record of one in %s (%s). If a"
            + " volume is missing, mount it. If the cluster is new, make that a folder in which"
            + " the node may write, or a link to one, and start the node again")
        .formatted(file.folder(), cause);
  }

  private Optional<String> describeEmptyFolder() {
    return Optional.of(atStart.position())
        .filter(HistoryPosition::hasCluster)
        .map(position -> HistoryPosition.format(position.cluster()))
        .map(id ->
            ("this node belongs to cluster %s but its folder is empty, so it waits for that cluster"
                 + " and founds no other. If a volume is missing, mount it. To give that cluster"
                 + " up, stop the nodes, delete %s/*.cluster-%s* on every machine, and start them")
                .formatted(id, file.folder(), id));
  }
}
