package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store;
import org.accrete.core.table.KeyColumns;

/**
 * The connected components of some links, by Rem's union-find. Vertices are numbered as they first
 * appear, and a parent's number is never above its child's. First all links are {@linkplain #unite
 * united}, then the trees are {@linkplain #nameSome named}, and then they can be read.
 */
final class LocalUnionFind implements AutoCloseable {
  private final ScratchBuffers scratch;
  private final boolean symbolic;
  private final int sign;
  private final Ranking ranking;
  private final Rows vertices;
  private final RowHashIndex index;
  private final NativeArray parents;

  /** By the number of a tree's root, its best vertex. */
  private final NativeArray labels;

  /** For the links being united, tail and head in turn: the vertices, and their numbers. */
  private final long[][] endValues;

  private final int[] ends;
  private int labelled;

  LocalUnionFind(Type type, Store.Merge order, int links, ScratchBuffers scratch) {
    this.scratch = scratch;
    symbolic = type == Type.SYMBOL;
    sign = order == Store.Merge.MIN ? 1 : -1;
    ranking = Ranking.of(type, order);
    vertices = new Rows(scratch.memory, 1);
    index = new RowHashIndex(vertices, KeyColumns.leading(List.of(type), 1), scratch);
    parents = new NativeArray(scratch.memory);
    labels = new NativeArray(scratch.memory);
    endValues = new long[1][scratch.vectorRows];
    ends = new int[scratch.vectorRows];
    try {
      index.reserve(links);
      parents.reserveInts(links);
    } catch (MemoryExhausted e) {
      close();
      throw e;
    }
  }

  int size() {
    return vertices.size();
  }

  /**
   * Takes at most half a vector of links. Both ends of each are numbered before the next one's, so
   * the numbers do not depend on how the links are cut into calls.
   */
  void unite(long[] from, long[] to, int count) {
    int known = size();
    long[] inOrder = endValues[0];
    for (int i = 0; i < count; i++) {
      inOrder[2 * i] = from[i];
      inOrder[2 * i + 1] = to[i];
    }
    index.findOrAdd(endValues, 2 * count, ends);
    parents.reserveInts(size());
    for (int vertex = known; vertex < size(); vertex++) {
      parents.setInt(vertex, vertex);
    }
    // This pass has no branches, so its cache misses overlap.
    long[] apart = scratch.mismatches;
    for (int i = 0; i < count; i++) {
      apart[i] = parents.getInt(ends[2 * i]) ^ parents.getInt(ends[2 * i + 1]);
    }
    int[] chosen = scratch.chosen;
    int uniting = SelectionVectors.nonZero(apart, count, chosen);
    for (int i = 0; i < uniting; i++) {
      unite(ends[2 * chosen[i]], ends[2 * chosen[i] + 1]);
    }
  }

  private void unite(int tail, int head) {
    int high = tail;
    int low = head;
    for (int above, below; (above = parents.getInt(high)) != (below = parents.getInt(low)); ) {
      if (above < below) {
        parents.setInt(low, above);
        low = below;
      } else {
        parents.setInt(high, below);
        high = above;
      }
    }
  }

  /** Takes a vector of vertices to their roots, and says how many: none if all are there. */
  int labelSome() {
    int count = Math.min(scratch.vectorRows, size() - labelled);
    index.close();
    labels.reserve(size());
    vertices.read(0, labelled, count, scratch.values);
    for (int i = 0; i < count; i++, labelled++) {
      int root = parents.getInt(parents.getInt(labelled));
      parents.setInt(labelled, root);
      if (root == labelled || isBetter(scratch.values[i], labels.get(root))) {
        labels.set(root, scratch.values[i]);
      }
    }
    return count;
  }

  private boolean isBetter(long vertex, long name) {
    return symbolic
        ? sign * Integer.signum(scratch.symbols.compare(vertex, name)) < 0
        : ranking.rank(vertex) < ranking.rank(name);
  }

  /** Copies consecutive vertices, and their trees' names. */
  void read(int from, int count, long[][] columns) {
    vertices.read(0, from, count, columns[0]);
    long[] trees = columns[1];
    for (int i = 0; i < count; i++) {
      trees[i] = labels.get(parents.getInt(from + i));
    }
  }

  @Override
  public void close() {
    vertices.close();
    index.close();
    parents.close();
    labels.close();
  }
}
