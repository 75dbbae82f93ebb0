package org.accrete.cluster.consensus;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.NodeId;
import org.accrete.cluster.calls.Calls;

/**
 * The other coordinators, and the means to ask them things.
 *
 * @param slack how many times the usual silence is borne from them
 */
record Fellows(NodeId self, List<NodeId> others, Calls calls, int slack) {

  Quorums quorums() {
    return new Quorums(others.size() + 1);
  }

  CompletableFuture<byte[]> ask(NodeId other, Request request, Duration patience) {
    return calls.call(other, Codec.encode(Request.class, request), patience);
  }
}
