package org.accrete.runtime.state;

import java.util.stream.IntStream;
import org.accrete.core.plan.FloodSize;

/**
 * Union-find over a flood's {@linkplain FloodSize#scouts scouts}, by the contacts of one partition.
 * Where those few cells take most vertices, nearly all of their contacts are implied by earlier
 * ones. Every partition then also gives new vertices the same cell, which takes no room to send.
 *
 * <p>Invariant: two scouts have the same root only if contacts that this partition has stored
 * connect them. Nothing here is checkpointed: a restored partition only stores some contacts again.
 */
final class UnitedScouts {
  private final FloodSize size;

  /** A scout's parent is a lesser one, so that all partitions come to the same roots. */
  private final int[] parents;

  UnitedScouts(FloodSize size) {
    this.size = size;
    parents = IntStream.range(0, size.scouts() * size.partitions()).toArray();
  }

  void replaceByRoots(long[] cells, int count) {
    for (int i = 0; i < count; i++) {
      int scout = size.scoutOf(cells[i]);
      if (scout >= 0) {
        cells[i] = size.cellOfScout(rootOf(scout));
      }
    }
  }

  /** Keeps the contacts that may connect something, and says how many. The caller stores those. */
  int dropImplied(long[] firsts, long[] seconds, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int first = size.scoutOf(firsts[i]);
      int second = size.scoutOf(seconds[i]);
      if (first < 0 || second < 0 || unite(rootOf(first), rootOf(second))) {
        firsts[kept] = firsts[i];
        seconds[kept++] = seconds[i];
      }
    }
    return kept;
  }

  private boolean unite(int root, int other) {
    parents[Math.max(root, other)] = Math.min(root, other);
    return root != other;
  }

  private int rootOf(int scout) {
    int at = scout;
    while (parents[at] != parents[parents[at]]) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return parents[at];
  }
}
