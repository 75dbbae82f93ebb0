package org.accrete.server.consensus;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;

/** This node, and the means to ask coordinators things. */
record CoordinatorPeers(
    NodeId self, RpcChannel rpc, FolderIdentity identity, HeartbeatSettings timings) {
  /** The id of this node's cluster, or 0 if it has never joined one. */
  long cluster() {
    return identity.lastSeen().position().cluster();
  }

  /** The floor of the failure timeout. */
  Duration timeout() {
    return Duration.ofNanos(timings.silenceNanos());
  }

  CompletableFuture<byte[]> ask(
      NodeId other, VoterConfiguration own, ConsensusRequest request, Duration timeout) {
    ConsensusRequest.Envelope envelope = new ConsensusRequest.Envelope(cluster(), own, request);
    return rpc.call(other, Codec.encode(ConsensusRequest.Envelope.class, envelope), timeout);
  }
}
