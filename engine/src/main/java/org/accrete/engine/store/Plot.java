package org.accrete.engine.store;

import java.util.List;
import org.accrete.base.columns.Selection;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.MemoryExhausted;
import org.accrete.base.memory.Rows;
import org.accrete.base.memory.Span;
import org.accrete.base.table.Key;
import org.accrete.language.plan.Store;

/**
 * The connected components of some links, by Rem's union-find. Vertices are numbered as they first
 * appear, and a parent's number is never above its child's. First all links are {@linkplain #unite
 * united}, then the trees are {@linkplain #nameSome named}, and then they can be read.
 */
final class Plot implements AutoCloseable {
  private final Scratch scratch;
  private final boolean symbolic;
  private final int sign;
  private final Ranking ranking;
  private final Rows vertices;
  private final KeyIndex index;
  private final Span parents;

  /** By the number of a tree's root, its best vertex. */
  private final Span names;

  /** For the links being united, tail and head in turn: the vertices, and their numbers. */
  private final long[][] endValues;

  private final int[] ends;
  private int named;

  Plot(Type type, Store.Merge order, int links, Scratch scratch) {
    this.scratch = scratch;
    symbolic = type == Type.SYMBOL;
    sign = order == Store.Merge.MIN ? 1 : -1;
    ranking = Ranking.of(type, order);
    vertices = new Rows(scratch.memory, 1);
    index = new KeyIndex(vertices, Key.leading(List.of(type), 1), scratch);
    parents = new Span(scratch.memory);
    names = new Span(scratch.memory);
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
    long[] apart = scratch.doubts;
    for (int i = 0; i < count; i++) {
      apart[i] = parents.getInt(ends[2 * i]) ^ parents.getInt(ends[2 * i + 1]);
    }
    int[] chosen = scratch.chosen;
    int uniting = Selection.nonZero(apart, count, chosen);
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
  int nameSome() {
    int count = Math.min(scratch.vectorRows, size() - named);
    index.close();
    names.reserve(size());
    vertices.read(0, named, count, scratch.values);
    for (int i = 0; i < count; i++, named++) {
      int root = parents.getInt(parents.getInt(named));
      parents.setInt(named, root);
      if (root == named || isBetter(scratch.values[i], names.get(root))) {
        names.set(root, scratch.values[i]);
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
      trees[i] = names.get(parents.getInt(from + i));
    }
  }

  @Override
  public void close() {
    vertices.close();
    index.close();
    parents.close();
    names.close();
  }
}
