package org.accrete.server.consensus;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.port.HistoryPosition;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Where a coordinator keeps its {@code log}, a {@code reserve} of disk space, and whatever it has
 * taken out of use. The layout inside {@code log} is Ratis's.
 */
record LogFolder(Path root, Path group) {
  private static final String KEPT = "kept_";

  LogFolder(Path root) {
    this(root, root.resolve("log").resolve(RatisIds.GROUP.getUuid().toString()));
  }

  Path log() {
    return root.resolve("log");
  }

  Path segments() {
    return group().resolve("current");
  }

  /** The current term, and the vote given in it. */
  Path termFile() {
    return segments().resolve("raft-meta");
  }

  /** The last entry that named the coordinators, which outlives its segment. */
  Path configurationFile() {
    return segments().resolve("raft-meta.conf");
  }

  Path snapshots() {
    return group().resolve("sm");
  }

  /** Snapshots that are being received. */
  Path incoming() {
    return group().resolve("tmp");
  }

  /** Whole logs of which nothing could be used. */
  Path damaged() {
    return root.resolve("damaged");
  }

  /** Copies of files that were cut short, or taken out of a log that is still in use. */
  Path cutOff() {
    return root.resolve("cut-off");
  }

  /** Ratis's file and our copy of it, without which a lone coordinator would have only one. */
  List<Path> configurationFiles() {
    return List.of(configurationFile(), segments().resolve("raft-meta.conf.copy"));
  }

  /** Nothing, if Ratis's file is missing or damaged. */
  Optional<LogEntryProto> storedConfiguration() throws IOException {
    return configurationIn(configurationFile());
  }

  /** As of the last snapshot, or later. Nothing, if the copy is missing or damaged. */
  Optional<LogEntryProto> copiedConfiguration() throws IOException {
    return configurationIn(configurationFiles().getLast());
  }

  static Optional<LogEntryProto> configurationIn(Path file) throws IOException {
    byte[] stored = LogFiles.read(file);
    try {
      return Optional.of(LogEntryProto.parseFrom(stored)).filter(LogFolder::isSoundConfiguration);
    } catch (InvalidProtocolBufferException damaged) {
      return Optional.empty();
    }
  }

  /** Stores it, unless a later one is there. Ratis ignores a failure to write its file. */
  synchronized void keepConfiguration(LogEntryProto entry) throws IOException {
    for (Path file : configurationFiles()) {
      if (configurationIn(file).filter(stored -> stored.getIndex() >= entry.getIndex()).isEmpty()) {
        LogFiles.replace(file, entry.toByteArray());
      }
    }
  }

  /** The file has no checksum, but it names each coordinator twice. */
  private static boolean isSoundConfiguration(LogEntryProto entry) {
    RaftConfigurationProto members = entry.getConfigurationEntry();
    return members.getPeersCount() > 0
        && members.getListenersCount() + members.getOldListenersCount() == 0
        && Stream.of(entry.getUnknownFields(), members.getUnknownFields())
            .allMatch(unknown -> unknown.asMap().isEmpty())
        && Stream.concat(members.getPeersList().stream(), members.getOldPeersList().stream())
            .allMatch(peer ->
                peer.getId().equals(peer.getAddressBytes())
                    && peer.getStartupRole() == RaftPeerRole.FOLLOWER);
  }

  /** Gives the open segment a second name, since Ratis deletes it if it fails to learn its size. */
  void keepSegment(Path segment) throws IOException {
    Path kept = segment.resolveSibling(KEPT + segment.getFileName());
    try {
      Files.createLink(kept, segment);
    } catch (FileSystemException noHardLinks) {
      LogFiles.replace(kept, LogFiles.read(segment));
    }
  }

  /** Removes that second name, or makes it the first if Ratis has deleted the segment. */
  void releaseKeptSegment() throws IOException {
    for (Path kept : keptSegments()) {
      if (segmentFiles().stream().anyMatch(file -> file.path().equals(kept))) {
        Files.move(kept, firstNameOf(kept));
      } else {
        Files.delete(kept);
      }
      LogFiles.sync(segments());
    }
  }

  /** In order, with the open segment even if only its second name is left. */
  List<SegmentFile> segmentFiles() throws IOException {
    List<SegmentFile> files = new ArrayList<>(SegmentFile.in(segments()));
    for (Path kept : keptSegments()) {
      SegmentFile named = SegmentFile.named(firstNameOf(kept)).orElseThrow();
      if (files.stream().noneMatch(file -> file.first() >= named.first())) {
        files.add(new SegmentFile(kept, named.first(), named.last()));
      }
    }
    return files;
  }

  private List<Path> keptSegments() throws IOException {
    return named(segments(), KEPT);
  }

  private static Path firstNameOf(Path kept) {
    return kept.resolveSibling(kept.toFile().getName().substring(KEPT.length()));
  }

  /**
   * Newest first. Ratis moves the old snapshot's folder away, and then moves the new one into its
   * place.
   */
  List<Path> displacedSnapshots() throws IOException {
    return named(group(), snapshots().getFileName() + ".tmp").reversed();
  }

  private static List<Path> named(Path folder, String prefix) throws IOException {
    return LogFiles.list(folder).stream()
        .filter(file -> file.toFile().getName().startsWith(prefix))
        .toList();
  }

  /** Newest first, and from the displaced folder if a crash has left no other. */
  List<Path> snapshotFiles() throws IOException {
    Path folder =
        Files.notExists(snapshots())
            ? displacedSnapshots().stream().findFirst().orElse(snapshots())
            : snapshots();
    return newestFirst(LogFiles.list(folder));
  }

  /** Leaves out the files that are no snapshots. */
  static List<Path> newestFirst(List<Path> files) {
    return files.stream()
        .filter(file ->
            SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.toFile().getName()).matches())
        .sorted(
            Comparator.comparing((Path file) ->
                    SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()))
                .reversed())
        .toList();
  }

  /**
   * Writes the MD5 file of a snapshot that is known to be good, and deletes all others. Ratis
   * overlooks every snapshot if one such file is damaged.
   */
  void keepDigestOf(Optional<Path> snapshot) throws IOException {
    for (Path file : LogFiles.list(snapshots())) {
      if (file.toString().endsWith(MD5FileUtil.MD5_SUFFIX)) {
        Files.delete(file);
      }
    }
    if (snapshot.isPresent()) {
      File file = snapshot.get().toFile();
      MD5FileUtil.saveMD5File(file, MD5FileUtil.computeMd5ForFile(file));
    }
  }

  boolean hasLog() {
    return !Files.notExists(group());
  }

  LogReserve reserve() {
    return LogReserve.in(root);
  }

  /** Returns where the log now is. Logs that were set aside earlier stay. */
  Path setLogAside() throws IOException {
    Path place = unusedNameIn(damaged());
    Files.move(log(), place);
    LogFiles.sync(root);
    return place;
  }

  /** Where the {@link FirstLog} of a cluster waits until the credentials name that cluster. */
  LogFolder staged(long cluster) {
    return new LogFolder(log().resolve("first-" + HistoryPosition.format(cluster)));
  }

  /** The log that was last retired. */
  LogFolder former() {
    return new LogFolder(root, log().resolve("former"));
  }

  /** For a log that the coordinators are known not to need. Only the last such log is kept. */
  void retireLog() throws IOException {
    if (hasLog()) {
      Path former = former().group();
      FileUtils.deleteFully(former);
      Files.move(group(), former);
      LogFiles.sync(log());
    }
  }

  /**
   * Makes durable copies of files that are about to be changed, and returns their folder. Returns
   * nothing if an earlier attempt has made them.
   */
  Optional<Path> keepCopies(List<Path> files) throws IOException {
    for (Path earlier : LogFiles.list(cutOff())) {
      if (holdsCopies(earlier, files)) {
        return Optional.empty();
      }
    }
    Path draft = root.resolve("copying");
    FileUtils.deleteFully(draft);
    Files.createDirectory(draft);
    for (Path file : files) {
      Files.copy(file, draft.resolve(file.getFileName()));
    }
    LogFiles.syncTree(draft);
    Path place = Files.move(draft, unusedNameIn(cutOff()));
    LogFiles.sync(cutOff());
    LogFiles.sync(root);
    return Optional.of(place);
  }

  private static boolean holdsCopies(Path folder, List<Path> files) throws IOException {
    for (Path file : files) {
      Path copy = folder.resolve(file.getFileName());
      if (!Files.exists(copy) || Files.mismatch(file, copy) >= 0) {
        return false;
      }
    }
    return true;
  }

  private static Path unusedNameIn(Path folder) throws IOException {
    Files.createDirectories(folder);
    int number = 1;
    while (Files.exists(folder.resolve(Integer.toString(number)))) {
      number++;
    }
    return folder.resolve(Integer.toString(number));
  }
}
