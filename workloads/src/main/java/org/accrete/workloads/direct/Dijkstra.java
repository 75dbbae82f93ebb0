package org.accrete.workloads.direct;

import java.util.Arrays;
import java.util.Map;
import org.accrete.core.rows.RowSource;

/** Shortest paths with a ring of buckets, one for each length, in place of a heap. */
final class Dijkstra implements DirectAlgorithm {
  private static final int UNREACHED = Integer.MAX_VALUE;

  private final DenseIds ids = new DenseIds();
  private final int[] sources;
  private final Adjacency graph;
  private final int[] distances;
  private final IntList[] buckets;

  Dijkstra(RowSource edges, RowSource source) {
    sources = ids.add(edges, 0, 1).distinct(source);
    graph = new Adjacency(edges, ids, 0);
    distances = new int[ids.size()];
    int heaviest = 1;
    for (char weight : graph.weights) {
      heaviest = Math.max(heaviest, weight);
    }
    buckets = new IntList[Integer.highestOneBit(heaviest) * 2];
    Arrays.setAll(buckets, _ -> new IntList());
  }

  @Override
  public long run() {
    Arrays.fill(distances, UNREACHED);
    for (int source : sources) {
      distances[source] = 0;
      buckets[0].add(source);
    }
    long relaxed = 0;
    long queued = sources.length;
    for (int distance = 0; queued > 0; distance++) {
      if (distance > UNREACHED - buckets.length - 1) {
        throw new IllegalArgumentException("direct algorithms take path lengths below 2^31");
      }
      IntList bucket = buckets[distance & (buckets.length - 1)];
      for (int i = 0; i < bucket.size(); i++) {
        int vertex = bucket.get(i);
        if (distances[vertex] == distance) {
          queued += relax(vertex, distance);
          relaxed += graph.starts[vertex + 1] - graph.starts[vertex];
        }
      }
      queued -= bucket.size();
      bucket.clear();
    }
    return relaxed;
  }

  /** Returns how many neighbours came closer. */
  private int relax(int vertex, int distance) {
    int[] targets = graph.targets;
    char[] weights = graph.weights;
    int improved = 0;
    for (int edge = graph.starts[vertex], end = graph.starts[vertex + 1]; edge < end; edge++) {
      int target = targets[edge];
      int length = distance + weights[edge];
      if (length < distances[target]) {
        distances[target] = length;
        buckets[length & (buckets.length - 1)].add(target);
        improved++;
      }
    }
    return improved;
  }

  @Override
  public Map<String, OutputDigest> outputs() {
    OutputDigest.Accumulator distance = new OutputDigest.Accumulator();
    for (int vertex = 0; vertex < distances.length; vertex++) {
      if (distances[vertex] != UNREACHED) {
        distance.add(ids.sparse()[vertex], distances[vertex]);
      }
    }
    return Map.of("distance", distance.answer());
  }
}
