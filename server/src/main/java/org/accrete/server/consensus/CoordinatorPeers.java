package org.accrete.server.consensus;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;

/**
 * The other coordinators, and the means to ask them things.
 *
 * @param slack how many times the usual silence is tolerated from them
 */
record CoordinatorPeers(NodeId self, List<NodeId> others, RpcChannel rpc, int slack) {

  Quorums quorums() {
    return new Quorums(others.size() + 1);
  }

  CompletableFuture<byte[]> ask(NodeId other, ConsensusRequest request, Duration patience) {
    return rpc.call(other, Codec.encode(ConsensusRequest.class, request), patience);
  }
}
