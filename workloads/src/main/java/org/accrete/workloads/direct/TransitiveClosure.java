package org.accrete.workloads.direct;

import java.util.Arrays;
import java.util.Map;
import org.accrete.core.rows.RowSource;

/** Every pair joined by a path, by a breadth-first search from each vertex. */
final class TransitiveClosure implements DirectAlgorithm {
  private final DenseIds ids = new DenseIds();
  private final Adjacency graph;
  private final int[] reachedFrom;
  private final IntPairList reaches = new IntPairList();

  TransitiveClosure(RowSource edges) {
    graph = new Adjacency(edges, ids.add(edges, 0, 1), 0);
    reachedFrom = new int[ids.size()];
  }

  @Override
  public long run() {
    Arrays.fill(reachedFrom, -1);
    reaches.clear();
    long joined = 0;
    for (int origin = 0, next = 0; origin < reachedFrom.length; origin++) {
      joined += expand(origin, origin);
      for (; next < reaches.size(); next++) {
        joined += expand(origin, reaches.right(next));
      }
    }
    return joined;
  }

  private int expand(int origin, int vertex) {
    for (int edge = graph.starts[vertex]; edge < graph.starts[vertex + 1]; edge++) {
      int target = graph.targets[edge];
      if (reachedFrom[target] != origin) {
        reachedFrom[target] = origin;
        reaches.add(origin, target);
      }
    }
    return graph.starts[vertex + 1] - graph.starts[vertex];
  }

  @Override
  public Map<String, OutputDigest> outputs() {
    return Map.of("reaches", reaches.answer(ids));
  }
}
