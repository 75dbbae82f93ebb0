package org.accrete.engine.store;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Type;
import org.accrete.base.table.Pile;

/**
 * Rows that nothing reads until they are sealed, which is also when their repeats go.
 *
 * <p>The unsaved rows are a suffix. When the pile reorders its last rows, all of those count as
 * unsaved again, so a checkpoint may hold a row twice but never misses one.
 */
final class PileStore implements StoreState {
  private static final int RUN_VECTORS = 32;

  private final List<Type> types;
  private final Scratch scratch;
  private final Pile pile;
  private final UnsavedSuffix unsaved;

  PileStore(List<Type> types, List<Integer> key, Scratch scratch) {
    this.types = types;
    this.scratch = scratch;
    pile = new Pile(types, key, RUN_VECTORS * scratch.vectorRows, scratch.memory);
    unsaved = new UnsavedSuffix(pile, types, scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    int settled = pile.settled();
    pile.append(columns, count);
    if (pile.settled() > settled) {
      unsaved.reordered(settled, pile.settled());
    }
  }

  @Override
  public Pile facts() {
    return pile;
  }

  @Override
  public Pending pending() {
    throw new IllegalStateException("a pile's rows do not fire");
  }

  @Override
  public void beginCut() {
    unsaved.beginCut();
  }

  @Override
  public boolean save(ByteSink out) {
    return unsaved.save(out);
  }

  @Override
  public void forgetSaved() {
    unsaved.includeAll();
  }

  @Override
  public void restore(ByteBuffer section) {
    int count = section.getInt();
    merge(scratch.unpack(section, types, count), count);
  }

  @Override
  public void close() {
    pile.close();
  }
}
