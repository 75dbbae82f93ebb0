package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.accrete.control.port.Consensus;
import org.accrete.core.env.NodeId;
import org.accrete.server.consensus.SegmentFile.Condition;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * Makes a log fit for Ratis to open: a snapshot or none, and then entries with no gap.
 *
 * <p>Invariant: a file is taken out of use only if it was read and its bytes were wrong, or if it
 * follows such a file, and a copy is kept. Every other failure is thrown before anything is lost,
 * and the caller tries again later. What remains is a log that has gone back in time, which {@link
 * RestartGuard} makes safe.
 */
final class LogRecovery {
  private static final Logger LOG = Logger.getLogger(LogRecovery.class.getName());

  /** What Ratis must find when it opens the log. An index is -1 if there is no such thing. */
  record Outcome(long snapshotIndex, long configurationIndex, long lastIndex) {}

  private record Usable(SegmentFile file, SegmentFile.Prefix prefix) {}

  private final LogFolder folder;
  private final LogMirror mirror;
  private final List<Usable> usable = new ArrayList<>();

  /** Files whose entries a good snapshot covers. */
  private final List<Path> obsolete = new ArrayList<>();

  /** Files that are damaged, or follow a gap. */
  private final List<Path> unusable = new ArrayList<>();

  private Optional<Path> snapshot = Optional.empty();
  private long snapshotIndex = -1;
  private long lastTerm;
  private long next;
  private @Nullable LogEntryProto configuration;

  /** Why entries that were once synced cannot be used, if that is so. */
  private Optional<String> loss = Optional.empty();

  private LogRecovery(LogFolder folder, boolean acceptsLoss) {
    mirror = new LogMirror(folder, acceptsLoss);
    this.folder = folder;
  }

  /**
   * Also makes an empty log, if there is none.
   *
   * @param knowsNoOther whether nothing outside the log shows that there is another coordinator. If
   *     the log shows none either, only the operator can accept the loss of any of it.
   */
  static Outcome run(LogFolder folder, boolean knowsNoOther) throws IOException {
    Files.createDirectories(folder.segments());
    folder.reserve().requireRoomToOpen();
    undoUnfinishedInstall(folder);
    folder.releaseKeptSegment();
    LogRecovery recovery = new LogRecovery(folder, false);
    recovery.mirror.restore();
    recovery.read();
    Optional<String> fault = recovery.whyUseless();
    if (fault.isEmpty()) {
      return recovery.repair();
    } else if (knowsNoOther) {
      throw new IOException(
          fault.get()
              + ", and as far as this node knows, no other coordinator has a copy; see 'A damaged"
              + " log' in docs/operations/repair.md");
    }
    LOG.warning(
        "the coordinators' log is damaged (%s); moved it to %s, and fetching it from the others"
            .formatted(fault.get(), folder.setLogAside()));
    return run(folder, false);
  }

  /** Applies all of the log that can be read, committed or not, and changes no file. */
  static SurvivingLog replay(LogFolder folder, Consensus.StateMachine machine) throws IOException {
    LogRecovery recovery = new LogRecovery(folder, true);
    recovery.read();
    AppliedState applied = new AppliedState(machine);
    if (recovery.snapshot.isPresent()) {
      applied.restore(recovery.snapshotIndex, recovery.snapshot.get());
    }
    for (Usable each : recovery.usable) {
      each.file()
          .parse(
              recovery.mirror.read(each.file()),
              entry -> RatisStateMachine.applyChange(entry, applied));
    }
    return new SurvivingLog(
        recovery.lastTerm, recovery.next - 1, recovery.coordinators(), recovery.loss);
  }

  private static void undoUnfinishedInstall(LogFolder folder) throws IOException {
    for (Path each : folder.displacedSnapshots()) {
      if (Files.notExists(folder.snapshots())) {
        Files.move(each, folder.snapshots());
      } else if (!folder.snapshotFiles().isEmpty()) {
        FileUtils.deleteFully(each);
      }
    }
    FileUtils.deleteFully(folder.incoming());
    Files.createDirectories(folder.snapshots());
  }

  private void read() throws IOException {
    List<Path> damagedSnapshots = readSnapshots();
    readSegments();
    for (Path file : damagedSnapshots) {
      unusable.add(file);
      if (termIndex(file).getIndex() >= next) {
        loss = Optional.of(file + " does not match its checksum");
      }
    }
    readConfiguration();
  }

  /** Finds the newest good snapshot, and returns the damaged ones that are newer. */
  private List<Path> readSnapshots() throws IOException {
    List<Path> damaged = new ArrayList<>();
    for (Path file : mirror.snapshots()) {
      if (snapshot.isPresent()) {
        obsolete.add(file);
        continue;
      }
      snapshot = mirror.intact(file);
      if (snapshot.isPresent()) {
        snapshotIndex = termIndex(file).getIndex();
        lastTerm = termIndex(file).getTerm();
      } else {
        damaged.add(file);
      }
    }
    return damaged;
  }

  private void readSegments() throws IOException {
    next = snapshotIndex + 1;
    for (SegmentFile file : mirror.segments()) {
      if (file.last() <= snapshotIndex) {
        obsolete.add(file.path());
      } else if (loss.isEmpty() && (usable.isEmpty() ? file.first() <= next : follows(file))) {
        readSegment(file);
      } else {
        unusable.add(file.path());
        loss = loss.or(() -> Optional.of("entry " + next + " is missing"));
      }
    }
  }

  private boolean follows(SegmentFile file) {
    return file.first() == next && !usable.getLast().file().isOpen();
  }

  private void readSegment(SegmentFile file) throws IOException {
    SegmentFile.Prefix prefix =
        file.parse(
            mirror.read(file),
            entry -> {
              lastTerm = Math.max(lastTerm, entry.getTerm());
              configuration = entry.hasConfigurationEntry() ? entry : configuration;
            });
    if (prefix.condition() == Condition.DAMAGED) {
      loss = Optional.of("entry " + prefix.next() + " in " + file.path() + " is not as written");
    }
    // Ratis would open entries that end before the snapshot, and then spin on the gap for ever.
    if (prefix.next() > Math.max(file.first(), snapshotIndex + 1)) {
      usable.add(new Usable(file, prefix));
      next = prefix.next();
    } else {
      (prefix.condition() == Condition.INTACT ? obsolete : unusable).add(file.path());
    }
  }

  /**
   * The file has no checksum, and Ratis empties it on a full disk, so the entries come first. Its
   * index cannot be checked, and one that was too high would have Ratis discard the list. So it is
   * taken to be no later than the snapshot.
   */
  private void readConfiguration() throws IOException {
    LogEntryProto logged = configuration;
    Optional<LogEntryProto> copied = folder.copiedConfiguration();
    configuration =
        folder
            .storedConfiguration()
            .or(() -> copied)
            .filter(_ -> snapshot.isPresent())
            .map(it -> it.toBuilder().setIndex(Math.min(it.getIndex(), snapshotIndex)).build())
            .filter(stored -> logged == null || logged.getIndex() < stored.getIndex())
            .orElse(logged);
  }

  /**
   * A log that has lost entries and names no second coordinator would elect itself without them.
   */
  private Optional<String> whyUseless() {
    if (configuration == null) {
      return next == 0 ? loss : loss.or(() -> Optional.of("it names no coordinators"));
    }
    return loss.filter(_ -> coordinators().size() == 1);
  }

  private List<NodeId> coordinators() {
    return Stream.ofNullable(configuration)
        .flatMap(entry -> entry.getConfigurationEntry().getPeersList().stream())
        .map(peer -> RatisIds.node(peer.getId()))
        .toList();
  }

  private Outcome repair() throws IOException {
    keepCopies();
    repairConfiguration();
    for (Path file : unusable.reversed()) {
      Files.delete(file);
    }
    for (Path file : obsolete) {
      Files.delete(file);
    }
    for (Usable each : usable) {
      if (each.file().isOpen() || each.prefix().condition() != Condition.INTACT) {
        rewrite(each.file(), each.prefix());
      }
      if (each.file().isOpen()) {
        folder.keepSegment(each.file().path());
      }
    }
    folder.keepDigestOf(snapshot);
    LogFiles.syncTree(folder.snapshots());
    repairTerm();
    for (Path each : List.of(folder.segments(), folder.group(), folder.log(), folder.root())) {
      LogFiles.sync(each);
    }
    return new Outcome(
        snapshotIndex, configuration == null ? -1 : configuration.getIndex(), next - 1);
  }

  private void keepCopies() throws IOException {
    List<Path> changed = new ArrayList<>(unusable);
    usable.stream()
        .filter(each -> each.prefix().condition() != Condition.INTACT)
        .forEach(each -> changed.add(each.file().path()));
    if (!changed.isEmpty()) {
      folder
          .keepCopies(changed)
          .ifPresent(place ->
              LOG.warning(
                  "cut the coordinators' log before entry %d (%s); the files as they were are in %s"
                      .formatted(next, loss.orElse("nothing that was synced is lost"), place)));
    }
  }

  /**
   * Writes the good entries over themselves, and drops the rest. After a sync has failed, Linux may
   * hold bytes that it never stored, and a later sync succeeds without storing them.
   */
  private static void rewrite(SegmentFile file, SegmentFile.Prefix prefix) throws IOException {
    byte[] bytes = LogFiles.read(file.path());
    try (RandomAccessFile out = new RandomAccessFile(file.path().toFile(), "rw")) {
      out.write(bytes, 0, prefix.bytes());
      out.setLength(prefix.bytes());
      out.getFD().sync();
    }
    Files.move(file.path(), file.pathEndingAt(prefix.next() - 1));
  }

  /** The files are needed only for an entry that no segment will supply. */
  private void repairConfiguration() throws IOException {
    for (Path file : folder.configurationFiles()) {
      if (configuration == null || configuration.getIndex() > snapshotIndex) {
        Files.deleteIfExists(file);
      } else if (!LogFolder.configurationIn(file).equals(Optional.of(configuration))) {
        LogFiles.replace(file, configuration.toByteArray());
      }
    }
  }

  /** Ratis empties this file on a full disk. To lose it is only to forget a term and a vote. */
  private void repairTerm() throws IOException {
    if (storedTerm(LogFiles.read(folder.termFile())) < lastTerm) {
      LogFiles.replace(folder.termFile(), ("term=" + lastTerm + "\nvotedFor=\n").getBytes(UTF_8));
    }
  }

  private static long storedTerm(byte[] file) throws IOException {
    Properties stored = new Properties();
    try {
      stored.load(new ByteArrayInputStream(file));
      return stored.containsKey("votedFor") ? Long.parseLong(stored.getProperty("term", "")) : -1;
    } catch (IllegalArgumentException garbled) {
      return -1;
    }
  }

  private static TermIndex termIndex(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }
}
