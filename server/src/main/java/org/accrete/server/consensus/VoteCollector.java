package org.accrete.server.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Collects a candidate's votes by the rules of {@link VoterConfiguration}.
 *
 * <p>Ratis counts to a majority. A vote is shown to it only if voter and candidate are both proven,
 * or the larger quorum has voted the same way, so any majority that Ratis sees is a safe one.
 */
final class VoteCollector {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** An endorsement has no reply, and counts only towards the larger quorum. */
  private record Vote(Optional<RequestVoteReplyProto> reply, boolean proven) {
    boolean granted() {
      return reply.map(given -> given.getServerReply().getSuccess()).orElse(true);
    }
  }

  private final CoordinatorPeers peers;
  private final RestartGuard restartGuard;
  private final BooleanSupplier logIsUnused;

  VoteCollector(CoordinatorPeers peers, RestartGuard restartGuard, BooleanSupplier logIsUnused) {
    this.logIsUnused = logIsUnused;
    this.peers = peers;
    this.restartGuard = restartGuard;
  }

  RequestVoteReplyProto requestVote(
      NodeId voter, VoterConfiguration voters, RequestVoteRequestProto request) throws IOException {
    if (request.getCandidateLastEntry().getTerm() <= 0) {
      throw new IOException("this cluster had a log, and must not start again without one");
    }
    boolean proven = restartGuard.proven();
    Vote vote = RpcChannel.await(ask(voter, voters, request));
    RequestVoteReplyProto reply =
        vote.reply().orElseThrow(() -> new IOException(voter + " can only endorse"));
    if (!vote.granted() || (proven && vote.proven()) || hasLargerQuorum(voter, voters, request)) {
      return reply;
    }
    throw new IOException("too few coordinators have caught up for " + voter + "'s vote to count");
  }

  /** A voter that is asked twice in a term answers the same, so asking again is harmless. */
  private boolean hasLargerQuorum(
      NodeId voter, VoterConfiguration voters, RequestVoteRequestProto request) throws IOException {
    Set<NodeId> votes = new HashSet<>(List.of(peers.self(), voter));
    Map<NodeId, CompletableFuture<Boolean>> rest = new HashMap<>();
    for (NodeId other : voters.all()) {
      if (!votes.contains(other)) {
        rest.put(
            other, ask(other, voters, request).handle((vote, _) -> vote != null && vote.granted()));
      }
    }
    for (Map.Entry<NodeId, CompletableFuture<Boolean>> granted : rest.entrySet()) {
      if (RpcChannel.await(granted.getValue())) {
        votes.add(granted.getKey());
      }
    }
    return voters.isLargerQuorum(votes);
  }

  private CompletableFuture<Vote> ask(
      NodeId voter, VoterConfiguration voters, RequestVoteRequestProto request) {
    RequestVoteRequestProto.Builder addressed = request.toBuilder();
    addressed.getServerRequestBuilder().setReplyId(RatisIds.id(voter).toByteString());
    return peers
        .ask(
            voter,
            voters,
            new ConsensusRequest.Vote(addressed.build().toByteArray(), logIsUnused.getAsBoolean()),
            TIMEOUT)
        .thenApply(VoteCollector::read);
  }

  private static Vote read(byte[] answer) {
    ConsensusRequest.Ballot ballot = Codec.decode(ConsensusRequest.Ballot.class, answer);
    if (ballot.message().isEmpty()) {
      return new Vote(Optional.empty(), ballot.proven());
    }
    try {
      return new Vote(
          Optional.of(RequestVoteReplyProto.parseFrom(ballot.message().get())), ballot.proven());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
