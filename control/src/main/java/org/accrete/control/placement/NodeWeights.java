package org.accrete.control.placement;

import java.util.List;
import org.accrete.control.state.Member;

/**
 * What each node's share of the replicas is in proportion to: its workers, with one exception.
 *
 * <p>Among many nodes, leading takes much of a small machine, and every stage would wait for what
 * is left of it. So such a coordinator gets a token share. Any of them may lead next.
 */
final class NodeWeights {
  private static final int PER_WORKER = 6;
  private static final int TOKEN_PER_WORKER = 1;

  private final int nodes;

  NodeWeights(List<Member> live) {
    nodes = live.size();
  }

  boolean isSpared(Member node) {
    return node.isSparedAmong(nodes);
  }

  int of(Member node) {
    return (isSpared(node) ? TOKEN_PER_WORKER : PER_WORKER) * node.identity().workers();
  }
}
