package org.accrete.server.consensus;

import java.io.IOException;
import java.util.List;
import org.accrete.core.env.NodeId;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;

/**
 * Keeps a follower from acting on an older configuration than its log holds.
 *
 * <p>When a request overlaps the log, Ratis may forget configurations that the log still has, even
 * those in that very request. Former coordinators could then elect this one. Nothing can tell Ratis
 * of them again, so the log is failed, and they are read as it is opened anew.
 */
final class ConfigurationGuard {
  private final RatisServer server;
  private final RaftServer.Division division;
  private final RatisStateMachine reader;
  private final LogFolder folder;

  /** Held while a chunk changes the folder. Unlike entries, it never waits for the log's writer. */
  private final Object storingChunk = new Object();

  private boolean closed;

  ConfigurationGuard(
      RatisServer server,
      RaftServer.Division division,
      RatisStateMachine reader,
      LogFolder folder) {
    this.folder = folder;
    this.server = server;
    this.division = division;
    this.reader = reader;
  }

  /** Takes a request that has entries. */
  synchronized AppendEntriesReplyProto write(AppendEntriesRequestProto request) throws IOException {
    long first = request.getEntries(0).getIndex();
    boolean overlapping = first <= server.lastEntry().getIndex();
    AppendEntriesReplyProto reply = division.getRaftServer().appendEntries(request);
    if (overlapping
        && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && hasForgottenAChangeSince(first)) {
      IOException stale = new IOException("it must be opened again, to learn of a replacement");
      reader.notifyLogFailed(stale, null);
      throw stale;
    }
    return reply;
  }

  /** Refuses once the server is closed, since the folder may then be the next server's. */
  synchronized InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    synchronized (storingChunk) {
      if (closed) {
        throw new IOException("the log is closed");
      }
      if (request.getSnapshotChunk().getRequestIndex() == 0) {
        FileUtils.deleteFully(folder.incoming());
      }
      return store(request);
    }
  }

  /** Waits for a chunk that is being stored, which Ratis does not. */
  void close() {
    synchronized (storingChunk) {
      closed = true;
    }
  }

  /**
   * Ratis adopts the configuration that comes with a chunk even if it refuses the chunk, so that of
   * a late one is taken out. Any other is dated no later than the snapshot, or Ratis would forget
   * it with the next entry.
   */
  private InstallSnapshotReplyProto store(InstallSnapshotRequestProto request) throws IOException {
    long snapshot = request.getSnapshotChunk().getTermIndex().getIndex();
    InstallSnapshotRequestProto.Builder safe = request.toBuilder();
    if (request.getLeaderTerm() < server.term()
        || snapshot <= division.getRaftLog().getLastCommittedIndex()) {
      safe.clearLastRaftConfigurationLogEntryProto();
    } else {
      LogEntryProto.Builder configuration = safe.getLastRaftConfigurationLogEntryProtoBuilder();
      configuration.setIndex(Math.min(configuration.getIndex(), snapshot));
      // Ratis stores it only after the snapshot, and a crash could come between.
      folder.keepConfiguration(configuration.build());
    }
    return division.getRaftServer().installSnapshot(safe.build());
  }

  /** Throws unless this node may count votes by the configuration that Ratis has. */
  void requireCurrent() throws IOException {
    if (reader.failure().isPresent()) {
      throw new IOException("not sure who the coordinators are");
    }
  }

  private boolean hasForgottenAChangeSince(long first) throws IOException {
    VoterConfiguration known = server.configuration();
    RaftLog log = division.getRaftLog();
    for (long index = log.getNextIndex() - 1; index >= first && index > known.index(); index--) {
      LogEntryProto entry = log.get(index);
      if (entry != null && entry.hasConfigurationEntry()) {
        RaftConfigurationProto logged = entry.getConfigurationEntry();
        return !nodes(logged.getPeersList()).equals(known.current())
            || !nodes(logged.getOldPeersList()).equals(known.previous());
      }
    }
    return false;
  }

  private static List<NodeId> nodes(List<RaftPeerProto> peers) {
    return peers.stream().map(peer -> RatisIds.node(peer.getId())).sorted().toList();
  }
}
