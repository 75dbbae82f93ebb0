package org.accrete.workloads.direct;

import java.util.Arrays;
import java.util.Map;
import org.accrete.core.rows.RowSource;

/**
 * Each vertex's longest path to a leaf of an acyclic graph, in topological order from the leaves.
 */
final class LongestPaths implements DirectAlgorithm {
  private final DenseIds ids = new DenseIds();
  private final Adjacency predecessors;
  private final int[] heights;

  LongestPaths(RowSource edges) {
    predecessors = new Adjacency(edges, ids.add(edges, 0, 1), 1);
    heights = new int[ids.size()];
  }

  @Override
  public long run() {
    Arrays.fill(heights, 0);
    int[] unfinishedSuccessors = new int[heights.length];
    for (int vertex : predecessors.targets) {
      unfinishedSuccessors[vertex]++;
    }
    IntList finished = new IntList();
    for (int vertex = 0; vertex < heights.length; vertex++) {
      if (unfinishedSuccessors[vertex] == 0) {
        finished.add(vertex);
      }
    }
    for (int next = 0; next < finished.size(); next++) {
      int vertex = finished.get(next);
      for (int edge = predecessors.starts[vertex]; edge < predecessors.starts[vertex + 1]; edge++) {
        int above = predecessors.targets[edge];
        heights[above] = Math.max(heights[above], heights[vertex] + predecessors.weights[edge]);
        if (--unfinishedSuccessors[above] == 0) {
          finished.add(above);
        }
      }
    }
    return predecessors.targets.length;
  }

  @Override
  public Map<String, OutputDigest> outputs() {
    OutputDigest.Accumulator height = new OutputDigest.Accumulator();
    for (int vertex = 0; vertex < heights.length; vertex++) {
      height.add(ids.sparse()[vertex], heights[vertex]);
    }
    return Map.of("height", height.answer());
  }
}
