package org.accrete.server.consensus;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.accrete.core.env.NodeId;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * The first part of a {@link Replacement}, in which the successor is sent the log and has no vote.
 * It is the last part that can be given up, and it may take many seconds.
 */
final class Staging {
  private final Map<NodeId, Runnable> reviews = new ConcurrentHashMap<>();
  private volatile Supplier<CompletableFuture<Void>> condition =
      () -> CompletableFuture.completedFuture(null);
  private volatile boolean shortOfVoters;

  /** Whether the coordinators that stay have proved too few to finish the swap that follows. */
  boolean isShortOfVoters() {
    return shortOfVoters;
  }

  void setShortOfVoters(boolean value) {
    shortOfVoters = value;
  }

  /** Takes a check that must succeed whenever the successor's progress is shown to Ratis. */
  void require(Supplier<CompletableFuture<Void>> check) {
    condition = check;
  }

  /** Takes the means to make Ratis look at how far a node has got. */
  void track(NodeId node, Runnable review) {
    reviews.put(node, review);
  }

  /**
   * Sends part of the log. By itself, Ratis gives a successor up only when nothing is committed.
   */
  byte[] send(NodeId successor, CheckedSupplier<byte[], IOException> call) throws IOException {
    try {
      byte[] answer = call.get();
      RpcChannel.await(condition.get());
      return answer;
    } catch (IOException e) {
      reviews.getOrDefault(successor, () -> {}).run();
      throw e;
    }
  }
}
