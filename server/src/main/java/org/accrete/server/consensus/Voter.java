package org.accrete.server.consensus;

import java.io.IOException;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.server.consensus.ConsensusRequest.Ballot;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Answers candidates.
 *
 * <p>After a restart every vote is needed, but Ratis votes only if its log names the candidate in
 * the new group, and itself in both. A successor may not even have the entry that names it. So this
 * class gives the votes that Ratis will not, and keeps what they promise: no second vote in that
 * term, and nothing accepted from the leader of an earlier one.
 *
 * <p>A log that is empty, or too old to name the candidate, only <i>endorses</i> it: it knows of
 * nothing that the candidate lacks. That counts as the vote beyond a majority and no more, so a
 * former coordinator cannot take over from coordinators that were restored from a backup.
 *
 * <p>A cluster's first election is the exception, since only one coordinator has a log then. An
 * empty one gives it a full vote.
 */
final class Voter {
  private record Vote(long term, NodeId candidate) {}

  private final RatisServer server;
  private final NodeId self;

  /** The last vote that was given here, and not by Ratis. */
  private volatile Vote given;

  Voter(RatisServer server, NodeId self) {
    this.server = server;
    this.self = self;
    given = new Vote(0, self);
  }

  /** The latest term that this coordinator knows of. */
  long term() {
    return Math.max(server.term(), given.term());
  }

  /** Throws if this coordinator knows a later term than this leader's. */
  void requireMayFollow(long term) throws IOException {
    if (term < term()) {
      throw new IOException("this coordinator knows a later term than " + term);
    }
  }

  /** Throws if a vote that was given here rules out one for this candidate. */
  void requireMayElect(NodeId candidate, long term) throws IOException {
    if (term < given.term()) {
      throw new IOException("this coordinator has voted in a later term than " + term);
    }
    if (term == given.term() && !candidate.equals(given.candidate())) {
      throw new IOException("this coordinator has already voted in term " + term);
    }
  }

  synchronized Ballot vote(RequestVoteRequestProto request, boolean firstElection)
      throws IOException {
    NodeId candidate = RatisIds.node(request.getServerRequest().getRequestorId());
    Vote vote = new Vote(request.getCandidateTerm(), candidate);
    if (!request.getPreVote()) {
      requireMayElect(candidate, vote.term());
    }
    boolean proven = server.restartGuard().proven();
    if (server.canVoteFor(candidate)) {
      return ballot(server.askRatis(request), proven);
    }
    boolean timely = request.getPreVote() || vote.term() > server.term() || vote.equals(given);
    if (!timely || !isUpToDate(request)) {
      return ballot(server.isRunning() ? server.askRatis(request) : reply(request, false), proven);
    }
    if (server.lastEntry().getTerm() <= 0
        ? !firstElection
        : !server.configuration().contains(candidate)) {
      return new Ballot(Optional.empty(), false);
    }
    if (request.getPreVote()) {
      return ballot(reply(request, true), proven);
    }
    given = vote;
    // An entry that the old leader had acknowledged just before this vote is in the log by now.
    return ballot(
        reply(request, isUpToDate(request) && server.storeVote(vote.term(), candidate)), proven);
  }

  private boolean isUpToDate(RequestVoteRequestProto request) {
    return TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(server.lastEntry()) >= 0;
  }

  private RequestVoteReplyProto reply(RequestVoteRequestProto request, boolean granted) {
    RaftRpcRequestProto asked = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(asked.getRequestorId())
                .setReplyId(RatisIds.id(self).toByteString())
                .setRaftGroupId(asked.getRaftGroupId())
                .setSuccess(granted))
        .setTerm(term())
        .setLastEntry(server.lastEntry().toProto())
        .build();
  }

  private static Ballot ballot(RequestVoteReplyProto reply, boolean proven) {
    return new Ballot(Optional.of(reply.toByteArray()), proven);
  }
}
