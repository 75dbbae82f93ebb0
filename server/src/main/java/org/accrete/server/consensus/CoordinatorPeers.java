package org.accrete.server.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;

/** This node, and the means to ask coordinators things. */
record CoordinatorPeers(
    NodeId self,
    String host,
    RpcChannel rpc,
    FolderIdentity identity,
    HeartbeatSettings timings,
    HistoryCheck histories) {
  /** The id of this node's cluster, or 0 if it has never joined one. */
  long cluster() {
    return identity.lastSeen().position().cluster();
  }

  /** Whether this node has ever acted on a state of its cluster. */
  boolean hasJoined() {
    return identity.lastSeen().position().version() > 0;
  }

  /** The floor of the failure timeout. */
  Duration timeout() {
    return Duration.ofNanos(timings.silenceNanos());
  }

  CompletableFuture<byte[]> ask(
      NodeId other, VoterConfiguration own, ConsensusRequest request, Duration timeout) {
    ConsensusRequest.Envelope envelope =
        new ConsensusRequest.Envelope(other, cluster(), histories.position(), own, request);
    return rpc.call(other, Codec.encode(ConsensusRequest.Envelope.class, envelope), timeout)
        .thenApply(bytes -> open(other, Codec.decode(ConsensusRequest.Answer.class, bytes)));
  }

  private byte[] open(NodeId from, ConsensusRequest.Answer answer) {
    try {
      histories.requireSameHistory(from, answer.applied());
      return answer.body();
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}
