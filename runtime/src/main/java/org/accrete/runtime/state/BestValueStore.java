package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store;
import org.jspecify.annotations.Nullable;

/** One fact for each key, whose last column only improves. */
final class BestValueStore extends KeyedStore implements Memtable {
  private final int valueColumn;
  private final Store.Merge merge;
  private final ValueRanking ranking;
  private final boolean symbolic;

  BestValueStore(List<Type> types, Store.Merge merge, boolean fires, ScratchBuffers scratch) {
    this(types, merge, fires, Optional.empty(), scratch);
  }

  BestValueStore(
      List<Type> types,
      Store.Merge merge,
      boolean fires,
      Optional<IndexKeys> index,
      ScratchBuffers scratch) {
    super(
        types,
        types.size() - 1,
        firingRanks(types.getLast(), merge, scratch),
        fires,
        index,
        scratch);
    this.merge = merge;
    valueColumn = types.size() - 1;
    symbolic = types.getLast() == Type.SYMBOL;
    ranking = ValueRanking.of(types.getLast(), merge);
  }

  private static @Nullable LongUnaryOperator firingRanks(
      Type type, Store.Merge merge, ScratchBuffers scratch) {
    if (merge == Store.Merge.COUNT) {
      return null;
    } else if (type != Type.SYMBOL) {
      return ValueRanking.of(type, merge)::rank;
    }
    ValueRanking ofPrefixes = ValueRanking.of(Type.UNSIGNED, merge);
    return id -> ofPrefixes.rank(scratch.symbols.prefix(id));
  }

  @Override
  public void merge(long[][] columns, int count) {
    int[] found = scratch.rows;
    int[] chosen = scratch.chosen;
    long[] values = columns[valueColumn];
    int added = facts.findOrAdd(columns, count, scratch.rows);
    if (fires) {
      firingQueue.addChosen(values, added);
    }
    for (int i = 0; !fires && i < added; i++) {
      set(found[chosen[i]], values[chosen[i]]);
    }
    int promising = added == count ? 0 : choosePromising(values, count);
    facts.prefetchStamps(found, chosen, promising);
    for (int i = 0; i < promising; i++) {
      int row = found[chosen[i]];
      long old = facts.value(row);
      if (!isBetter(values[chosen[i]], old)) {
        continue;
      }
      if (fires) {
        firingQueue.supersede(row, old, values[chosen[i]]);
      } else {
        set(row, values[chosen[i]]);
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
    facts.findOrAdd(keys, count, scratch.rows);
    for (int i = 0; i < count; i++) {
      improve(scratch.rows[i], facts.value(scratch.rows[i]) + 1);
    }
  }

  /** Adds an amount, which may be zero, to each key's value. */
  void add(long[][] keys, long[] amounts, int count) {
    facts.findOrAdd(keys, count, scratch.rows);
    for (int i = 0; i < count; i++) {
      if (amounts[i] > 0) {
        improve(scratch.rows[i], facts.value(scratch.rows[i]) + amounts[i]);
      }
    }
  }

  /** Merges positive counts, and replaces each by how much it raised its key's. */
  void raise(long[][] columns, int count) {
    long[] values = columns[valueColumn];
    facts.findOrAdd(columns, count, scratch.rows);
    for (int i = 0; i < count; i++) {
      long rise = Math.max(0, values[i] - facts.value(scratch.rows[i]));
      if (rise > 0) {
        improve(scratch.rows[i], values[i]);
      }
      values[i] = rise;
    }
  }

  @Override
  public long unfired() {
    return firingQueue.unfired();
  }

  @Override
  public long unevictable() {
    return firingQueue.unevictable();
  }

  @Override
  public HashedRows evict(RowList.Sink fired) {
    return firingQueue.evict(fired);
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
    facts.changed(row);
  }

  private void improve(int row, long value) {
    if (fires) {
      firingQueue.improve(row, value);
    } else {
      set(row, value);
    }
  }

  /**
   * Counts are not taken from a checkpoint: only their stamps, where the witnesses bear them out.
   */
  @Override
  public void restore(ByteBuffer section) {
    if (merge != Store.Merge.COUNT) {
      super.restore(section);
      return;
    }
    int count = section.getInt();
    long[][] columns = unpackSaved(section, count);
    int[] found = scratch.rows;
    facts.find(columns, count, found);
    for (int i = 0; fires && i < count; i++) {
      if (found[i] >= 0 && facts.value(found[i]) == columns[valueColumn][i]) {
        firingQueue.restore(found[i], columns[valueColumn + 1][i]);
      }
    }
  }
}
