package org.accrete.engine.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Rows;
import org.accrete.language.plan.Store;

/**
 * How many distinct witnesses each key has. A count only ever rises by a witness that is new to the
 * set beside it, here and when restoring, so nothing that is replayed counts twice.
 */
final class CountStore implements StoreState {
  private static final int WITNESSES = 0;
  private static final int COUNTS = 1;

  private final Scratch scratch;
  private final RowStore witnesses;
  private final ValueStore counts;

  CountStore(List<Type> types, boolean fires, Scratch scratch) {
    this.scratch = scratch;
    witnesses = new RowStore(types, Store.Merge.SET, scratch);
    List<Type> counted = new ArrayList<>(types);
    counted.set(types.size() - 1, Type.NUMBER);
    counts = new ValueStore(counted, Store.Merge.COUNT, fires, scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    long known = witnesses.size();
    witnesses.merge(columns, count);
    countFrom(known);
  }

  private void countFrom(long firstNew) {
    if (firstNew < witnesses.size()) {
      long[][] fresh = scratch.columns(witnesses.facts().width());
      counts.increment(fresh, witnesses.read(firstNew, scratch.vectorRows, fresh));
    }
  }

  @Override
  public Rows facts() {
    return counts.facts();
  }

  @Override
  public Pending pending() {
    return counts.pending();
  }

  @Override
  public void beginCut() {
    witnesses.beginCut();
    counts.beginCut();
  }

  @Override
  public boolean save(ByteSink out) {
    int kindAt = out.size();
    out.putInt(WITNESSES);
    if (witnesses.save(out)) {
      return true;
    }
    out.patchInt(kindAt, COUNTS);
    return counts.save(out);
  }

  @Override
  public void forgetSaved() {
    witnesses.forgetSaved();
    counts.forgetSaved();
  }

  @Override
  public void restore(ByteBuffer section) {
    if (section.getInt() == COUNTS) {
      counts.restore(section);
    } else {
      long known = witnesses.size();
      witnesses.restore(section);
      countFrom(known);
    }
  }

  @Override
  public void close() {
    witnesses.close();
    counts.close();
  }
}
