package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Store;

/**
 * One parent for each vertex, and the pairs of parents that a vertex was offered, which fire. Fed
 * its own pairs, it is a union-find with splicing that is spread over all partitions; its trees are
 * shallow whatever the ids, because vertices are ordered by a hash.
 *
 * <p>Invariant: the pairs connect all the parents that one vertex was ever offered. A vertex that
 * has been offered none is a root, and names itself. So every pair is of vertices later than the
 * one that made it, and no fired pair depends on itself.
 *
 * <p>Any of a vertex's parents will therefore do, but the latest makes the shallowest trees, and so
 * the least work for later stages. A checkpoint ends with the pairs made up to the moment when its
 * last vertex was written. Restoring replaces one parent by another only at that end: in a stream
 * that was cut short, the pair that connects them may be missing.
 */
final class UnionFindStore implements StoreState {

  private static final int PARENTS = 0;
  private static final int PAIRS = 1;
  private static final int END = 2;

  private final List<Type> types;

  /** The columns of a vertex and its parent. Any before them tell graphs apart. */
  private final int vertex;

  private final int parent;
  private final EliminationOrder order;
  private final ScratchBuffers scratch;
  private final Rows parents;
  private final DirtyBitmap dirty;
  private final RowStore pairs;
  private final RowHashIndex index;

  /** While restoring: the row and the new parent of each vertex that waits for its pair. */
  private final Rows replacements;

  private boolean savingPairs;
  private boolean needsEnd;

  UnionFindStore(List<Type> types, ScratchBuffers scratch) {
    this.types = types;
    this.scratch = scratch;
    parent = types.size() - 1;
    vertex = parent - 1;
    order = new EliminationOrder(types.getLast(), scratch.symbols);
    parents = new Rows(scratch.factMemory, types.size());
    dirty = new DirtyBitmap(scratch.memory);
    pairs = new RowStore(types, Store.Merge.SET, scratch);
    index = new RowHashIndex(parents, parent, scratch);
    replacements = new Rows(scratch.factMemory, 2);
  }

  @Override
  public void merge(long[][] columns, int count) {
    int[] found = scratch.rows;
    int[] chosen = scratch.chosen;
    long[] offers = columns[parent];
    findOrAdd(columns, count);
    long[] differences = scratch.values;
    parents.gather(parent, found, count, differences);
    for (int i = 0; i < count; i++) {
      differences[i] ^= offers[i];
    }
    int disputed = SelectionVectors.nonZero(differences, count, chosen);
    int made = 0;
    for (int i = 0; i < disputed; i++) {
      int row = found[chosen[i]];
      long self = parents.get(row, vertex);
      long held = parents.get(row, parent);
      long later = order.later(offers[chosen[i]], held);
      long earlier = offers[chosen[i]] ^ held ^ later;
      if (later != held) {
        parents.set(row, parent, later);
        dirty.mark(row);
      }
      if (earlier != later && earlier != self) {
        for (int key = 0; key < vertex; key++) {
          columns[key][made] = columns[key][chosen[i]];
        }
        columns[vertex][made] = earlier;
        columns[parent][made++] = later;
      }
    }
    pairs.merge(columns, made);
  }

  /**
   * Gives new vertices their first parents, and lists each vertex's row in {@code scratch.rows}.
   */
  private void findOrAdd(long[][] columns, int count) {
    int known = parents.size();
    int added = index.findOrAdd(columns, count, scratch.rows);
    parents.write(parent, known, columns[parent], scratch.chosen, added);
    markDirtyFrom(known);
  }

  private void markDirtyFrom(int firstRow) {
    dirty.reserve(parents.size());
    for (int row = firstRow; row < parents.size(); row++) {
      dirty.mark(row);
    }
  }

  @Override
  public Rows facts() {
    return parents;
  }

  @Override
  public PendingFacts pending() {
    return pairs.pending();
  }

  @Override
  public void beginCheckpoint() {
    dirty.beginPass(parents.size());
    savingPairs = false;
  }

  @Override
  public boolean save(ByteSink out) {
    if (!savingPairs) {
      if (saveParents(out)) {
        needsEnd = true;
        return true;
      }
      pairs.beginCheckpoint();
      savingPairs = true;
    }
    int start = out.size();
    if (pairs.save(out.putInt(PAIRS))) {
      return true;
    } else if (!needsEnd) {
      return false;
    }
    out.truncate(start);
    out.putInt(END);
    needsEnd = false;
    return true;
  }

  private boolean saveParents(ByteSink out) {
    int count = dirty.take(scratch.rows);
    if (count == 0) {
      return false;
    }
    out.putInt(PARENTS).putInt(count);
    for (int column = 0; column < types.size(); column++) {
      parents.gather(column, scratch.rows, count, scratch.values);
      scratch.packValues(out, types.get(column), count);
    }
    return true;
  }

  @Override
  public void markAllDirty() {
    markDirtyFrom(0);
    pairs.markAllDirty();
  }

  @Override
  public void restore(ByteBuffer section) {
    switch (section.getInt()) {
      case PARENTS -> restoreParents(section);
      case PAIRS -> pairs.restore(section);
      default -> replaceParents();
    }
  }

  private void restoreParents(ByteBuffer section) {
    int count = section.getInt();
    long[][] columns = scratch.unpack(section, types, count);
    findOrAdd(columns, count);
    for (int i = 0; i < count; i++) {
      int row = scratch.rows[i];
      long held = parents.get(row, parent);
      if (held == columns[vertex][i]) {
        parents.set(row, parent, columns[parent][i]);
      } else if (held != columns[parent][i]) {
        int at = replacements.extend(1);
        replacements.set(at, 0, row);
        replacements.set(at, 1, columns[parent][i]);
      }
    }
  }

  private void replaceParents() {
    for (int at = 0; at < replacements.size(); at++) {
      parents.set((int) replacements.get(at, 0), parent, replacements.get(at, 1));
    }
    replacements.truncate(0);
  }

  @Override
  public void close() {
    parents.close();
    dirty.close();
    pairs.close();
    index.close();
    replacements.close();
  }
}
