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

  private final int[] tails;
  private final int[] heads;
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
    tails = new int[scratch.vectorRows];
    heads = new int[scratch.vectorRows];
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

  void unite(long[] from, long[] to, int count) {
    int known = size();
    index.findOrAdd(new long[][] {from}, count, tails);
    index.findOrAdd(new long[][] {to}, count, heads);
    parents.reserveInts(size());
    for (int vertex = known; vertex < size(); vertex++) {
      parents.setInt(vertex, vertex);
    }
    // This pass has no branches, so its cache misses overlap.
    long[] apart = scratch.doubts;
    for (int i = 0; i < count; i++) {
      apart[i] = parents.getInt(tails[i]) ^ parents.getInt(heads[i]);
    }
    int[] chosen = scratch.chosen;
    int uniting = Selection.nonZero(apart, count, chosen);
    for (int i = 0; i < uniting; i++) {
      unite(tails[chosen[i]], heads[chosen[i]]);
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
