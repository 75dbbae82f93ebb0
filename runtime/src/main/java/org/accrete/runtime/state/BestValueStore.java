package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store;

/**
 * One fact for each key, whose last column only improves.
 *
 * <p>A checkpoint is written while merging goes on, so it may show a fact as it was after the
 * checkpoint began. That is safe: the later value is as sound, and it comes with its own stamp.
 */
final class BestValueStore implements StoreState {
  private final List<Type> types;
  private final List<Type> savedTypes;
  private final int valueColumn;
  private final Store.Merge merge;
  private final ValueRanking ranking;
  private final boolean symbolic;
  private final boolean fires;
  private final ScratchBuffers scratch;
  private final KeyedFacts facts;
  private final DirtyBitmap dirty;
  private final FiringQueue firingQueue;

  BestValueStore(List<Type> types, Store.Merge merge, boolean fires, ScratchBuffers scratch) {
    this(types, merge, fires, Optional.empty(), scratch);
  }

  BestValueStore(
      List<Type> types,
      Store.Merge merge,
      boolean fires,
      Optional<DenseKeys> dense,
      ScratchBuffers scratch) {
    this.types = types;
    this.merge = merge;
    this.fires = fires;
    this.scratch = scratch;
    savedTypes = new ArrayList<>(types);
    savedTypes.add(Type.NUMBER);
    valueColumn = types.size() - 1;
    symbolic = types.getLast() == Type.SYMBOL;
    ranking = ValueRanking.of(symbolic ? Type.UNSIGNED : types.getLast(), merge);
    facts = new KeyedFacts(types, dense, scratch);
    dirty = new DirtyBitmap(scratch.memory);
    LongUnaryOperator ranks =
        symbolic ? id -> ranking.rank(scratch.symbols.prefix(id)) : ranking::rank;
    firingQueue = new FiringQueue(facts, merge == Store.Merge.COUNT ? null : ranks, dirty, scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    int[] found = scratch.rows;
    int[] chosen = scratch.chosen;
    long[] values = columns[valueColumn];
    int added = findOrAdd(columns, count);
    if (facts.isDense()) {
      firingQueue.prefetch(found, chosen, added);
    }
    for (int i = 0; i < added; i++) {
      improve(found[chosen[i]], values[chosen[i]]);
    }
    int promising = choosePromising(values, count);
    if (fires) {
      firingQueue.prefetch(found, chosen, promising);
    }
    for (int i = 0; i < promising; i++) {
      int row = found[chosen[i]];
      long old = facts.value(row);
      if (isBetter(values[chosen[i]], old)) {
        set(row, values[chosen[i]]);
        if (fires) {
          firingQueue.superseded(row, old);
        }
      }
    }
  }

  /** Most values improve nothing, and are ruled out here without a branch. */
  private int choosePromising(long[] values, int count) {
    long[] held = scratch.values;
    facts.gather(valueColumn, scratch.rows, count, held);
    if (symbolic) {
      Arrays.fill(held, 0, count, 1);
    } else {
      for (int i = 0; i < count; i++) {
        held[i] = SelectionVectors.isLess(ranking.rank(values[i]), ranking.rank(held[i]));
      }
    }
    return SelectionVectors.nonZero(held, count, scratch.chosen);
  }

  /** Adds one to each key's value. A row that has never been written to holds zero. */
  void increment(long[][] keys, int count) {
    findOrAdd(keys, count);
    for (int i = 0; i < count; i++) {
      improve(scratch.rows[i], facts.value(scratch.rows[i]) + 1);
    }
  }

  /** Adds an amount, which may be zero, to each key's value. */
  void add(long[][] keys, long[] amounts, int count) {
    findOrAdd(keys, count);
    for (int i = 0; i < count; i++) {
      if (amounts[i] > 0) {
        improve(scratch.rows[i], facts.value(scratch.rows[i]) + amounts[i]);
      }
    }
  }

  /** Merges positive counts, and replaces each by how much it raised its key's. */
  void raise(long[][] columns, int count) {
    long[] values = columns[valueColumn];
    findOrAdd(columns, count);
    for (int i = 0; i < count; i++) {
      long rise = Math.max(0, values[i] - facts.value(scratch.rows[i]));
      if (rise > 0) {
        improve(scratch.rows[i], values[i]);
      }
      values[i] = rise;
    }
  }

  private int findOrAdd(long[][] keys, int count) {
    int added = facts.findOrAdd(keys, count, scratch.rows);
    dirty.reserve(facts.numbers());
    if (fires) {
      firingQueue.reserve();
    }
    return added;
  }

  private boolean isBetter(long value, long present) {
    if (symbolic) {
      int order = scratch.symbols.compare(value, present);
      return merge == Store.Merge.MIN ? order < 0 : order > 0;
    }
    return ranking.rank(value) < ranking.rank(present);
  }

  private void set(int row, long value) {
    facts.setValue(row, value);
    dirty.mark(row);
  }

  private void improve(int row, long value) {
    set(row, value);
    if (fires) {
      firingQueue.improved(row);
    }
  }

  @Override
  public RowList facts() {
    return facts.list();
  }

  @Override
  public PendingFacts pending() {
    return firingQueue;
  }

  @Override
  public void beginCheckpoint() {
    dirty.beginPass(facts.numbers());
  }

  @Override
  public boolean save(ByteSink out) {
    int[] changed = scratch.rows;
    int count = dirty.take(changed);
    if (count == 0) {
      return false;
    }
    out.putInt(count);
    for (int column = 0; column < types.size(); column++) {
      facts.gather(column, changed, count, scratch.values);
      scratch.packValues(out, types.get(column), count);
    }
    for (int i = 0; i < count; i++) {
      scratch.values[i] = fires ? firingQueue.get(changed[i]) : 0;
    }
    scratch.packValues(out, Type.NUMBER, count);
    return true;
  }

  @Override
  public void markAllDirty() {
    for (int fact = 0; fact < facts.numbers(); fact++) {
      if (facts.exists(fact)) {
        dirty.mark(fact);
      }
    }
  }

  /**
   * Counts are not taken from a checkpoint: only their stamps, where the witnesses bear them out.
   */
  @Override
  public void restore(ByteBuffer section) {
    int count = section.getInt();
    long[][] columns = unpackSaved(section, count);
    int[] found = scratch.rows;
    if (merge == Store.Merge.COUNT) {
      facts.find(columns, count, found);
    } else {
      findOrAdd(columns, count);
      for (int i = 0; i < count; i++) {
        facts.setValue(found[i], columns[valueColumn][i]);
      }
    }
    for (int i = 0; fires && i < count; i++) {
      if (found[i] >= 0 && facts.value(found[i]) == columns[valueColumn][i]) {
        firingQueue.restore(found[i], (int) columns[valueColumn + 1][i]);
      }
    }
  }

  /** The facts of a section, and then their stamps. */
  long[][] unpackSaved(ByteBuffer section, int count) {
    return scratch.unpack(section, savedTypes, count);
  }

  @Override
  public void close() {
    facts.close();
    dirty.close();
    firingQueue.close();
  }
}
