package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.Optional;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.expression.ExactSum;
import org.jspecify.annotations.Nullable;

/**
 * The counts or exact sums of one {@link Slice}'s distinct rows, by group. They are read as the
 * rows of {@link Reduction.Phase#PARTIAL}. Without a reduction, it holds just the distinct rows.
 */
public final class PartialAggregates implements AutoCloseable {
  private final @Nullable Reduction reduction;
  private final int groupColumns;
  private final int width;

  /** Each group's columns, and then its count. */
  private final Rows groups;

  private final RowHashIndex groupIndex;
  private final RecentRows recent;
  private final int[] found;
  private final int[] fresh;

  /** Rows of (group's number, limb, amount). */
  private final Rows limbs;

  private final RowHashIndex limbIndex;
  private final long[][] additions;
  private final int[] limbRows;
  private final ExactSum.LimbSink addition = this::addToLimb;
  private int additionCount;
  private int summedGroup;

  /** For rows of so many columns. */
  public PartialAggregates(Optional<Reduction> reduction, int width, ScratchBuffers scratch) {
    this.reduction = reduction.orElse(null);
    groupColumns = reduction.map(Reduction::groupColumns).orElse(width);
    this.width = width;
    groups = new Rows(scratch.memory, groupColumns + (reduction.isPresent() ? 1 : 0));
    groupIndex = new RowHashIndex(groups, groupColumns, scratch);
    recent = new RecentRows(width - groupColumns, scratch);
    found = new int[scratch.vectorRows];
    fresh = new int[scratch.vectorRows];
    limbs = new Rows(scratch.memory, 3);
    limbIndex = new RowHashIndex(limbs, 2, scratch);
    limbRows = new int[reduction.filter(Reduction::hasLimbs).isPresent() ? scratch.vectorRows : 0];
    additions = new long[3][limbRows.length];
  }

  /** Adds at most a vector of rows, but none that has come since {@link #forgetRows}. */
  public void add(long[][] columns, int count) {
    groupIndex.findOrAdd(columns, count, found);
    if (reduction == null) {
      return;
    }
    int distinct = recent.add(found, columns, count, fresh);
    count(distinct);
    if (reduction.hasLimbs()) {
      for (int i = 0; i < distinct; i++) {
        summedGroup = found[fresh[i]];
        ExactSum.split(reduction.type(), columns[width - 1][fresh[i]], addition);
      }
      applyAdditions();
    }
  }

  private void count(int distinct) {
    int column = groupColumns;
    for (int i = 0; i < distinct; i++) {
      int group = found[fresh[i]];
      groups.set(group, column, groups.get(group, column) + 1);
    }
  }

  private void addToLimb(int limb, long amount) {
    additions[0][additionCount] = summedGroup;
    additions[1][additionCount] = limb;
    additions[2][additionCount] = amount;
    if (++additionCount == limbRows.length) {
      applyAdditions();
    }
  }

  private void applyAdditions() {
    limbIndex.findOrAdd(additions, additionCount, limbRows);
    for (int i = 0; i < additionCount; i++) {
      limbs.set(limbRows[i], 2, Math.addExact(limbs.get(limbRows[i], 2), additions[2][i]));
    }
    additionCount = 0;
  }

  /** No row that has been added can come again. */
  public void forgetRows() {
    recent.clear();
  }

  /** With the hash tables half full. */
  public long bytes() {
    return groups.bytes() + limbs.bytes() + 2L * Integer.BYTES * size();
  }

  /**
   * How many rows there are to read. A limb that has come to 0 is among them, since it must
   * supersede what smaller slices may have reported.
   */
  public int size() {
    return groups.size() + limbs.size();
  }

  /** Reads at most a vector of them, and says how many. */
  public int read(int from, long slice, long[][] into) {
    int limb = groupColumns;
    long[] amounts = into[into.length - 1];
    boolean counts = from < groups.size();
    int count = Math.min(found.length, (counts ? groups.size() : size()) - from);
    if (reduction == null) {
      groups.read(from, count, into);
      return count;
    } else if (counts) {
      Arrays.setAll(found, i -> from + i);
      groups.read(limb, from, count, amounts);
      Arrays.fill(into[limb], 0, count, ExactSum.COUNT);
    } else {
      int first = from - groups.size();
      limbs.read(0, first, count, amounts);
      Arrays.setAll(found, i -> (int) amounts[i]);

      limbs.read(1, first, count, into[limb]);
      limbs.read(2, first, count, amounts);
    }
    for (int column = 0; column < groupColumns; column++) {
      groups.gather(column, found, count, into[column]);
    }
    Arrays.fill(into[into.length - 2], 0, count, slice);
    return count;
  }

  @Override
  public void close() {
    groups.close();
    groupIndex.close();
    recent.close();
    limbs.close();
    limbIndex.close();
  }
}
