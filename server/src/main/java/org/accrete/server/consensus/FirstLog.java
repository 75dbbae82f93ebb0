package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.server.process.ChecksummedFile;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.ProtoUtils;

/**
 * The log that a cluster begins with: a snapshot, and the list of its first coordinators. One of
 * them is given it, and the others fetch it once they have elected that one.
 *
 * <p>It names them all from the start. A log that named one and then grew could lead alone, and so
 * could every backup that was taken of it meanwhile.
 *
 * @param folder a node's {@code consensus} folder
 */
public record FirstLog(Path folder, long cluster) {
  private static final long INDEX = 1;

  /** Writes it durably beside the log that is in use, and leaves that alone. */
  public void stage(long term, List<NodeId> coordinators, ChecksummedFile.Contents state)
      throws IOException {
    LogFolder staged = staged();
    Files.createDirectories(staged.segments());
    ChecksummedFile.write(
        Files.createDirectories(staged.snapshots())
            .resolve(SimpleStateMachineStorage.getSnapshotFileName(term, INDEX)),
        state);
    staged.keepConfiguration(
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(INDEX)
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder()
                    .addAllPeers(ProtoUtils.toRaftPeerProtos(RatisIds.peers(coordinators))))
            .build());
    LogFiles.syncTree(staged.root());
    LogFiles.sync(new LogFolder(folder).log());
  }

  public boolean isStaged() {
    return Files.exists(staged().root());
  }

  /**
   * Retires the log that is in use, and puts this one in its place if it was staged here. Until
   * {@link #finish}, that may be repeated after a crash.
   */
  public void install() throws IOException {
    LogFolder own = new LogFolder(folder);
    if (!isStaged()) {
      own.retireLog();
    } else if (staged().hasLog()) {
      own.retireLog();
      Files.move(staged().group(), own.group(), StandardCopyOption.ATOMIC_MOVE);
      LogFiles.sync(own.log());
    }
  }

  /** Those that it names, once it is installed. None, if the folder has a later list. */
  public List<NodeId> coordinators() throws IOException {
    return new LogFolder(folder)
        .storedConfiguration().stream()
            .filter(entry -> entry.getIndex() == INDEX)
            .flatMap(entry -> entry.getConfigurationEntry().getPeersList().stream())
            .map(peer -> RatisIds.node(peer.getId()))
            .toList();
  }

  public void finish() throws IOException {
    FileUtils.deleteFully(staged().root());
  }

  /** Whether a log holds nothing but a first snapshot, and the entries that elections add. */
  static boolean isUnused(RaftLog log) {
    try {
      boolean unused = log.getSnapshotIndex() == INDEX;
      for (long index = INDEX + 1; unused && index < log.getNextIndex(); index++) {
        LogEntryProto entry = log.get(index);
        unused = entry != null && !entry.hasStateMachineLogEntry();
      }
      return unused;
    } catch (IOException | IllegalStateException closed) {
      return false;
    }
  }

  private LogFolder staged() {
    return new LogFolder(folder).staged(cluster);
  }
}
