package org.accrete.server.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;

/**
 * The round of a linearizable read that shows that no later leader has been elected. Ratis skips
 * its own if nothing has been committed since the last, which a leader that is cut off always
 * finds.
 */
final class TermCheck {
  private final CoordinatorPeers peers;

  /** At most one for each coordinator, so that questions do not pile up for one that is paused. */
  private final Map<NodeId, CompletableFuture<byte[]>> questions = new HashMap<>();

  TermCheck(CoordinatorPeers peers) {
    this.peers = peers;
  }

  /**
   * Completes if a majority say, after this call, that they know no later term than the server's.
   * Otherwise it never does. An unproven coordinator may have forgotten a vote, and does not count.
   *
   * @param server one that is proven
   */
  synchronized CompletableFuture<Void> begin(RatisServer server) {
    long term = server.term();
    VoterConfiguration voters = server.configuration();
    Set<NodeId> agreeing = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> agreed = new CompletableFuture<>();
    BiConsumer<NodeId, Long> count =
        (node, latest) -> {
          if (latest <= term) {
            agreeing.add(node);
            if (voters.isMajority(agreeing)) {
              agreed.complete(null);
            }
          }
        };
    for (NodeId node : voters.all()) {
      if (node.equals(peers.self())) {
        count.accept(node, server.latestTerm());
      } else if (!questions.containsKey(node) || questions.get(node).isDone()) {
        CompletableFuture<byte[]> answer =
            peers.ask(node, voters, new ConsensusRequest.GetStatus(), peers.timeout());
        questions.put(node, answer);
        var _ =
            answer.thenAccept(bytes -> {
              CoordinatorStatus status = Codec.decode(CoordinatorStatus.class, bytes);
              if (status.proven()) {
                count.accept(node, status.term());
              }
            });
      }
    }
    return agreed;
  }
}
