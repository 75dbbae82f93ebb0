package org.accrete.runtime.state;

import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.EliminationOrder;

/**
 * Replaces some links by a star for each of their connected components, using Rem's union-find.
 * Vertices are numbered as they first appear, and a parent's number is never above its child's.
 * First all links are {@linkplain #unite united}, then the stars are {@linkplain #finishSome
 * finished}, and then they can be read.
 */
final class LocalUnionFind implements AutoCloseable {
  private final ScratchBuffers scratch;
  private final EliminationOrder order;
  private final Rows vertices;
  private final RowHashIndex index;
  private final NativeArray parents;

  /** By a root's number: the number of its component's centre, plus one; 0 if it is alone. */
  private final NativeArray centres;

  /** The numbers of the vertices that have a row: all but the centres of other vertices. */
  private final NativeArray members;

  /** For the links being united, tail and head in turn: the vertices, and their numbers. */
  private final long[][] endValues;

  private final int[] ends;
  private int centred;
  private int listed;
  private int size;

  LocalUnionFind(Type type, ScratchBuffers scratch) {
    this.scratch = scratch;
    order = new EliminationOrder(type, scratch.symbols);
    vertices = new Rows(scratch.memory, 1);
    index = new RowHashIndex(vertices, 1, scratch);
    parents = new NativeArray(scratch.memory);
    centres = new NativeArray(scratch.memory);
    members = new NativeArray(scratch.memory);
    endValues = new long[1][scratch.vectorRows];
    ends = new int[scratch.vectorRows];
  }

  /** Makes room for about the vertices of so many links. */
  void reserve(int links) {
    index.reserve(links);
    parents.reserveInts(links);
  }

  int vertices() {
    return vertices.size();
  }

  /** The rows of the finished stars. There are no more of them than there were links. */
  int size() {
    return size;
  }

  /**
   * Takes at most half a vector of links. Both ends of each are numbered before the next one's, so
   * the numbers do not depend on how the links are cut into calls.
   */
  void unite(long[] from, long[] to, int count) {
    int known = vertices();
    long[] inOrder = endValues[0];
    for (int i = 0; i < count; i++) {
      inOrder[2 * i] = from[i];
      inOrder[2 * i + 1] = to[i];
    }
    index.findOrAdd(endValues, 2 * count, ends);
    parents.reserveInts(vertices());
    for (int vertex = known; vertex < vertices(); vertex++) {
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

  /** Deals with a vector of vertices, and says how many: none if the stars are finished. */
  int finishSome() {
    index.close();
    return centred < vertices() ? findCentres() : listMembers();
  }

  /** A star's centre is the vertex that is eliminated last. */
  private int findCentres() {
    int count = Math.min(scratch.vectorRows, vertices() - centred);
    centres.reserveInts(vertices());
    for (int i = 0; i < count; i++, centred++) {
      int root = parents.getInt(parents.getInt(centred));
      parents.setInt(centred, root);
      if (root != centred) {
        int centre = centreOf(root);
        long vertex = vertices.get(centred, 0);
        boolean isLater = order.later(vertex, vertices.get(centre, 0)) == vertex;
        centres.setInt(root, 1 + (isLater ? centred : centre));
      }
    }
    return count;
  }

  private int listMembers() {
    int count = Math.min(scratch.vectorRows, vertices() - listed);
    members.reserveInts(size + count);
    for (int i = 0; i < count; i++, listed++) {
      if (centres.getInt(parents.getInt(listed)) != 1 + listed) {
        members.setInt(size++, listed);
      }
    }
    return count;
  }

  private int centreOf(int root) {
    int centre = centres.getInt(root);
    return centre == 0 ? root : centre - 1;
  }

  /** Copies consecutive rows of (vertex, centre). */
  void read(int from, int count, long[][] columns) {
    for (int i = 0; i < count; i++) {
      int vertex = members.getInt(from + i);
      columns[0][i] = vertices.get(vertex, 0);
      columns[1][i] = vertices.get(centreOf(parents.getInt(vertex)), 0);
    }
  }

  @Override
  public void close() {
    vertices.close();
    index.close();
    parents.close();
    centres.close();
    members.close();
  }
}
