package org.accrete.server.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Collects a candidate's votes by the rules of {@link Quorums}.
 *
 * <p>Ratis counts to a majority. A vote is shown to it only if voter and candidate are both proven,
 * or the larger quorum has voted the same way, so any majority that Ratis sees is a safe one.
 */
final class VoteCollector {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private record Vote(RequestVoteReplyProto reply, boolean proven) {
    boolean granted() {
      return reply.getServerReply().getSuccess();
    }
  }

  private final CoordinatorPeers peers;
  private final RestartGuard restartGuard;

  VoteCollector(CoordinatorPeers peers, RestartGuard restartGuard) {
    this.peers = peers;
    this.restartGuard = restartGuard;
  }

  RequestVoteReplyProto requestVote(NodeId voter, RequestVoteRequestProto request)
      throws IOException {
    boolean proven = restartGuard.proven();
    Vote vote = RpcChannel.await(ask(voter, request));
    if (!vote.granted() || (proven && vote.proven()) || hasLargerQuorum(voter, request)) {
      return vote.reply();
    }
    throw new IOException("too few coordinators have caught up for " + voter + "'s vote to count");
  }

  /** A voter that is asked twice in a term answers the same, so asking again is harmless. */
  private boolean hasLargerQuorum(NodeId voter, RequestVoteRequestProto request)
      throws IOException {
    List<CompletableFuture<Boolean>> rest =
        peers.others().stream()
            .filter(other -> !other.equals(voter))
            .map(other -> ask(other, request).handle((vote, _) -> vote != null && vote.granted()))
            .toList();
    int votes = 2;
    for (CompletableFuture<Boolean> granted : rest) {
      votes += RpcChannel.await(granted) ? 1 : 0;
    }
    return votes >= peers.quorums().unprovenVotes();
  }

  private CompletableFuture<Vote> ask(NodeId voter, RequestVoteRequestProto request) {
    RequestVoteRequestProto.Builder addressed = request.toBuilder();
    addressed.getServerRequestBuilder().setReplyId(RatisIds.id(voter).toByteString());
    return peers
        .ask(voter, new ConsensusRequest.Vote(addressed.build().toByteArray()), PATIENCE)
        .thenApply(VoteCollector::read);
  }

  private static Vote read(byte[] answer) {
    ConsensusRequest.Ballot ballot = Codec.decode(ConsensusRequest.Ballot.class, answer);
    try {
      return new Vote(RequestVoteReplyProto.parseFrom(ballot.message()), ballot.proven());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
