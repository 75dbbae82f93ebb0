package org.accrete.workloads.direct;

import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.accrete.core.rows.RowSource;

/** Components by Rem's union-find with splicing, in one pass over the edges. */
final class UnionFindComponents implements DirectAlgorithm {
  private final DenseIds ids = new DenseIds();
  private final Queue<int[][]> edgeBlocks = new ConcurrentLinkedQueue<>();
  private final int[] parents;
  private final long[] smallestIds;

  UnionFindComponents(RowSource edges) {
    InputRelations.scan(
        edges, block -> edgeBlocks.add(new int[][] {ids.number(block, 0), ids.number(block, 1)}));
    parents = new int[ids.size()];
    smallestIds = new long[ids.size()];
  }

  @Override
  public long run() {
    Arrays.setAll(parents, vertex -> vertex);
    long edges = 0;
    for (int[][] block : edgeBlocks) {
      unite(parents, block[0], block[1]);
      edges += block[0].length;
    }
    // A parent is never above its child, so one rising pass takes everyone to the root.
    long[] sparse = ids.sparse();
    for (int vertex = 0; vertex < parents.length; vertex++) {
      int root = parents[parents[vertex]];
      parents[vertex] = root;
      if (root == vertex || sparse[vertex] < smallestIds[root]) {
        smallestIds[root] = sparse[vertex];
      }
    }
    return edges;
  }

  private static void unite(int[] parents, int[] tails, int[] heads) {
    for (int edge = 0; edge < tails.length; edge++) {
      int high = tails[edge];
      int low = heads[edge];
      while (parents[high] != parents[low]) {
        if (parents[high] < parents[low]) {
          int swapped = high;
          high = low;
          low = swapped;
        }
        int above = parents[high];
        parents[high] = parents[low];
        high = above;
      }
    }
  }

  @Override
  public Map<String, OutputDigest> outputs() {
    OutputDigest.Accumulator component = new OutputDigest.Accumulator();
    for (int vertex = 0; vertex < parents.length; vertex++) {
      component.add(ids.sparse()[vertex], smallestIds[parents[vertex]]);
    }
    return Map.of("component", component.answer());
  }
}
