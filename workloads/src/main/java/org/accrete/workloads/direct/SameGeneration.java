package org.accrete.workloads.direct;

import java.util.Map;
import org.accrete.core.rows.RowSource;

/**
 * Siblings, their children, and so on down. Relies on the input being a forest: then no pair can be
 * reached twice, and none needs looking up.
 */
final class SameGeneration implements DirectAlgorithm {
  private final DenseIds ids = new DenseIds();
  private final Adjacency children;
  private final IntPairList peers = new IntPairList();

  SameGeneration(RowSource parent) {
    children = new Adjacency(parent, ids.add(parent, 0, 1), 1);
  }

  @Override
  public long run() {
    peers.clear();
    for (int parent = 0, next = 0; parent + 1 < children.starts.length; parent++) {
      pairChildren(parent, parent);
      for (; next < peers.size(); next++) {
        pairChildren(peers.left(next), peers.right(next));
      }
    }
    return peers.size();
  }

  private void pairChildren(int left, int right) {
    for (int i = children.starts[left]; i < children.starts[left + 1]; i++) {
      for (int j = children.starts[right]; j < children.starts[right + 1]; j++) {
        if (i != j) {
          peers.add(children.targets[i], children.targets[j]);
        }
      }
    }
  }

  @Override
  public Map<String, OutputDigest> outputs() {
    return Map.of("peer", peers.answer(ids));
  }
}
