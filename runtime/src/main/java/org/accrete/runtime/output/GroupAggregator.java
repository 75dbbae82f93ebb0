package org.accrete.runtime.output;

import java.util.function.Predicate;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.expression.ExactSum;
import org.accrete.runtime.state.Slice;

/**
 * Applies a {@link Reduction} to distinct rows that come group by group, each group's in ascending
 * order.
 */
final class GroupAggregator implements RowList.Sink {
  private final Reduction reduction;
  private final int last;
  private final int partition;
  private final Rows reduced;
  private final ExactSum sum;

  /** Of the group that is being accumulated, if {@link #begun}. */
  private final long[] key;

  private boolean begun;
  private Predicate<long[]> skips = _ -> false;
  private boolean isSkipped;

  /** The slices that have counted for the group's {@link #part}. */
  private final Slice.Cover cover = new Slice.Cover();

  private long part;

  /** Appends to {@code reduced}, keeping the groups' order. */
  GroupAggregator(Reduction reduction, int width, int partition, Rows reduced) {
    this.reduction = reduction;
    this.partition = partition;
    this.reduced = reduced;
    key = new long[reduction.groupColumns()];
    last = width - 1;
    sum = new ExactSum(reduction.type(), reduction.function());
  }

  /** As each group begins, it asks whether the group of this key is to be left out. */
  void skipGroups(Predicate<long[]> byKey) {
    skips = byKey;
  }

  @Override
  public void add(long[][] columns, int count) {
    for (int start = 0, end; start < count; start = end) {
      end = begun ? endOfGroup(columns, start, count) : start;
      if (end == start) {
        finish();
        begin(columns, start);
      } else if (!isSkipped) {
        accumulate(columns, start, end);
      }
    }
  }

  /** Ends the last group. */
  void finish() {
    if (!begun || isSkipped) {
      return;
    }
    if (reduction.phase() == Reduction.Phase.PARTIAL) {
      putPartial();
    } else if (reduction.function() != Reduction.Function.STDDEV || sum.count() > 1) {
      putResult();
    }
  }

  private void begin(long[][] columns, int row) {
    for (int column = 0; column < key.length; column++) {
      key[column] = columns[column][row];
    }
    isSkipped = skips.test(key);
    if (!isSkipped) {
      sum.clear();
      cover.clear();
    }
    begun = true;
  }

  private int endOfGroup(long[][] columns, int start, int count) {
    int end = count;
    for (int column = 0; column < key.length; column++) {
      int row = start;
      while (row < end && columns[column][row] == key[column]) {
        row++;
      }
      end = row;
    }
    return end;
  }

  private void accumulate(long[][] columns, int start, int end) {
    if (reduction.phase() == Reduction.Phase.TOTAL) {
      for (int row = start; row < end; row++) {
        long low = columns[last][row];
        if (reduction.addsValues()) {
          addPartial(columns[last - 3][row], columns[last - 2][row], columns[last - 1][row], low);
        } else {
          addPartial(ExactSum.nameOfCount(0), columns[last - 1][row], 0, low);
        }
      }
      return;
    }
    sum.count(end - start);
    for (int row = start; row < end && reduction.function() != Reduction.Function.COUNT; row++) {
      sum.add(columns[last][row]);
    }
  }

  private void addPartial(long name, long slice, long high, long low) {
    if (name != part) {
      part = name;
      cover.clear();
    }
    if (cover.add(slice)) {
      sum.addPart(name, high, low);
    }
  }

  private void putPartial() {
    long slice = Slice.ofPartition(partition);
    if (!reduction.addsValues()) {
      put(slice, sum.count());
      return;
    }
    for (int each = 0; each < sum.limbs(); each++) {
      if (sum.limb(each) != 0) {
        put(ExactSum.nameOfLimb(each), slice, sum.limb(each) >> (Long.SIZE - 1), sum.limb(each));
      }
    }
  }

  private void putResult() {
    ExactSum.Result result = sum.result(reduction.function());
    put(result.value(), result.errorCode());
  }

  private void put(long... values) {
    int row = reduced.extend(1);
    for (int column = 0; column < key.length; column++) {
      reduced.set(row, column, key[column]);
    }
    for (int i = 0; i < values.length; i++) {
      reduced.set(row, key.length + i, values[i]);
    }
  }
}
