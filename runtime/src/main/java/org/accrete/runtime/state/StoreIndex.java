package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;

/**
 * Finds a store's facts by some of their columns. Facts with one key form a chain, newest first, so
 * a suspended walk is not disturbed by those that arrive meanwhile.
 */
public final class StoreIndex implements AutoCloseable {
  /** Where a chain ends. */
  public static final int END = -1;

  private final Rows facts;
  private final List<Integer> columns;
  private final ScratchBuffers scratch;
  private final Rows heads;
  private final RowHashIndex index;
  private final NativeArray older;
  private int indexed;

  public StoreIndex(Rows facts, List<Integer> columns, ScratchBuffers scratch) {
    this.facts = facts;
    this.columns = columns;
    this.scratch = scratch;
    heads = new Rows(scratch.factMemory, columns.size() + 1);
    index = new RowHashIndex(heads, columns.size(), scratch);
    older = new NativeArray(scratch.factMemory);
  }

  /** Gives the newest fact with each key, or {@link #END}. */
  public void first(long[][] keys, int count, int[] found) {
    catchUp();
    index.find(keys, count, found);
    for (int i = 0; i < count; i++) {
      found[i] = found[i] == RowHashIndex.ABSENT ? END : (int) heads.get(found[i], columns.size());
    }
  }

  public int next(int fact) {
    return older.getInt(fact);
  }

  public Rows facts() {
    return facts;
  }

  /** Indexes the facts that have come since the last call, as a lookup would first have to. */
  public void catchUp() {
    int head = columns.size();
    older.reserveInts(facts.size());
    while (indexed < facts.size()) {
      int count = Math.min(scratch.vectorRows, facts.size() - indexed);
      long[][] keys = scratch.columns(head);
      for (int k = 0; k < head; k++) {
        facts.read(columns.get(k), indexed, count, keys[k]);
      }
      int added = index.findOrAdd(keys, count, scratch.rows);
      for (int row = heads.size() - added; row < heads.size(); row++) {
        heads.set(row, head, END);
      }
      for (int i = 0; i < count; i++, indexed++) {
        older.setInt(indexed, (int) heads.get(scratch.rows[i], head));
        heads.set(scratch.rows[i], head, indexed);
      }
    }
  }

  @Override
  public void close() {
    heads.close();
    index.close();
    older.close();
  }
}
