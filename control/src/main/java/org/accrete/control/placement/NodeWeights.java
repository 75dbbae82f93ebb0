package org.accrete.control.placement;

import java.util.List;
import org.accrete.control.state.Member;
import org.accrete.core.env.ClusterSize;

/**
 * What each node's share of the replicas is in proportion to: its workers, with one exception.
 *
 * <p>Among many nodes, leading takes most of a core, and every stage would wait for what is left of
 * it. So a coordinator with a single worker gets a token share. Any of them may lead next.
 */
final class NodeWeights {
  private static final int PER_WORKER = 6;
  private static final int TOKEN = 1;

  private final boolean many;

  NodeWeights(List<Member> live) {
    many = ClusterSize.leadingTakesACore(live.size());
  }

  boolean isSpared(Member node) {
    return many && node.coordinator() && node.identity().workers() == 1;
  }

  int of(Member node) {
    return isSpared(node) ? TOKEN : PER_WORKER * node.identity().workers();
  }
}
