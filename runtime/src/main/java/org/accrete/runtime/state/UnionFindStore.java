package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Store;
import org.accrete.core.table.KeyColumns;

/**
 * One parent for each vertex, and the pairs of parents that a vertex was offered, which fire. Fed
 * its own pairs, it is a union-find with splicing that is spread over all partitions; its trees are
 * shallow whatever the ids, because vertices are ordered by a hash.
 *
 * <p>Invariant: the pairs connect all the parents that one vertex was ever offered. So any of those
 * will do, and a checkpoint holds each vertex only once, however often its parent changes. A
 * checkpoint ends with the pairs made up to the moment when its last vertex was written.
 */
final class UnionFindStore implements StoreState {

  private static final int PARENTS = 0;
  private static final int PAIRS = 1;

  private final List<Type> types;

  /** The columns of a vertex and its parent. Any before them tell graphs apart. */
  private final int vertex;

  private final int parent;
  private final EliminationOrder order;
  private final ScratchBuffers scratch;
  private final RowStore parents;
  private final RowStore pairs;
  private final RowHashIndex index;
  private boolean savingPairs;

  UnionFindStore(List<Type> types, ScratchBuffers scratch) {
    this.types = types;
    this.scratch = scratch;
    parent = types.size() - 1;
    vertex = parent - 1;
    order = new EliminationOrder(types.getLast(), scratch.symbols);
    parents = new RowStore(types, Store.Merge.COLLECT, scratch);
    pairs = new RowStore(types, Store.Merge.SET, scratch);
    index = new RowHashIndex(parents.facts(), KeyColumns.leading(types, parent), scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    Rows rows = parents.facts();
    int[] found = scratch.rows;
    int[] chosen = scratch.chosen;
    long[] offers = columns[parent];
    int added = index.findOrAdd(columns, count, found);
    rows.write(parent, rows.size() - added, offers, chosen, added);
    long[] differences = scratch.values;
    rows.gather(parent, found, count, differences);
    for (int i = 0; i < count; i++) {
      differences[i] ^= offers[i];
    }
    int disputed = SelectionVectors.nonZero(differences, count, chosen);
    int made = 0;
    for (int i = 0; i < disputed; i++) {
      long offered = offers[chosen[i]];
      long held = rows.get(found[chosen[i]], parent);
      if (offered != held) {
        long later = order.later(offered, held);
        rows.set(found[chosen[i]], parent, later);
        for (int key = 0; key < vertex; key++) {
          columns[key][made] = columns[key][chosen[i]];
        }
        columns[vertex][made] = offered ^ held ^ later;
        columns[parent][made++] = later;
      }
    }
    pairs.merge(columns, made);
  }

  @Override
  public Rows facts() {
    return parents.facts();
  }

  @Override
  public PendingFacts pending() {
    return pairs.pending();
  }

  @Override
  public void beginCheckpoint() {
    parents.beginCheckpoint();
    savingPairs = false;
  }

  @Override
  public boolean save(ByteSink out) {
    if (!savingPairs) {
      int start = out.size();
      if (parents.save(out.putInt(PARENTS))) {
        return true;
      }
      out.truncate(start);
      pairs.beginCheckpoint();
      savingPairs = true;
    }
    return pairs.save(out.putInt(PAIRS));
  }

  @Override
  public void markAllDirty() {
    parents.markAllDirty();
    pairs.markAllDirty();
  }

  @Override
  public void restore(ByteBuffer section) {
    if (section.getInt() == PAIRS) {
      long known = pairs.size();
      pairs.restore(section);
      replaceOwnParents(known);
    } else {
      int count = section.getInt();
      merge(scratch.unpack(section, types, count), count);
    }
  }

  /**
   * A link from a vertex to itself makes it its own parent, and that is the one parent that will
   * not do once there is another. The pair that was made then names the other.
   */
  private void replaceOwnParents(long firstPair) {
    long[][] pair = scratch.columns(types.size());
    int count = firstPair < pairs.size() ? pairs.read(firstPair, scratch.vectorRows, pair) : 0;
    index.find(pair, count, scratch.rows);
    for (int i = 0; i < count; i++) {
      int row = scratch.rows[i];
      if (row != RowHashIndex.ABSENT && parents.facts().get(row, parent) == pair[vertex][i]) {
        parents.facts().set(row, parent, pair[parent][i]);
      }
    }
  }

  @Override
  public void close() {
    parents.close();
    pairs.close();
    index.close();
  }
}
