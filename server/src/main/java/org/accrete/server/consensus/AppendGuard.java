package org.accrete.server.consensus;

import java.io.IOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Keeps a follower safe while a leader's entries are on their way into its log.
 *
 * <p>Raft checks the leader's term and changes the log in one step. Ratis checks, and another
 * thread changes the log at any later time, perhaps after an election (RATIS-2644).
 *
 * <p>Invariant: nothing that was decided from the log in between outlives that change. Three things
 * are decided from the log:
 *
 * <ul>
 *   <li>A vote, which may go to a candidate that lacks the entries. They are then not acknowledged,
 *       so their leader cannot count this copy.
 *   <li>A commit, whose entry the change may replace. So a heartbeat commits nothing meanwhile.
 *   <li>A candidacy, after which the change would cut a leader's own log. So there is none.
 * </ul>
 */
final class AppendGuard {
  private final RaftServer.Division division;
  private final Voter voter;
  private final ConfigurationGuard configurationGuard;

  /** Held by the one request that may change the log or its commit index. */
  private final Lock changing = new ReentrantLock();

  private volatile boolean writing;

  AppendGuard(RaftServer.Division division, Voter voter, ConfigurationGuard configurationGuard) {
    this.division = division;
    this.voter = voter;
    this.configurationGuard = configurationGuard;
  }

  AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    voter.requireMayFollow(request.getLeaderTerm());
    AppendEntriesReplyProto reply =
        request.getEntriesCount() == 0 ? heartbeat(request) : write(request);
    // A vote compares the logs before it raises the term, and holds this lock for both.
    synchronized (division) {
      voter.requireMayFollow(request.getLeaderTerm());
    }
    return reply;
  }

  boolean isWriting() {
    return writing;
  }

  /** For a candidate that has raised its term, so that Ratis refuses whatever begins later. */
  void requireNotWriting() throws IOException {
    if (writing) {
      throw new IOException("an earlier leader's entries are still being written");
    }
  }

  /** Does not wait for entries that are being written. */
  private AppendEntriesReplyProto heartbeat(AppendEntriesRequestProto request) throws IOException {
    if (!changing.tryLock()) {
      return division
          .getRaftServer()
          .appendEntries(request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build());
    }
    try {
      return division.getRaftServer().appendEntries(request);
    } finally {
      changing.unlock();
    }
  }

  private AppendEntriesReplyProto write(AppendEntriesRequestProto request) throws IOException {
    changing.lock();
    writing = true;
    try {
      return configurationGuard.write(request);
    } finally {
      writing = false;
      changing.unlock();
    }
  }
}
