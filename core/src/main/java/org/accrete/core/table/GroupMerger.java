package org.accrete.core.table;

import java.util.Arrays;

/**
 * Merges the sorted pieces of a batch by ordering whole groups. That suffices if each key's rows in
 * one piece all come before its rows in the next, as when snapshots have been appended in turn.
 */
final class GroupMerger {
  /** Ordering a group takes about as long as sorting so many rows. */
  private static final int ROWS_PER_GROUP = 3;

  private static final int BATCHES_SKIPPED = 32;

  private final RowOrder order;
  private final RowBatch rows;
  private final int[] groupEnds;
  private int batchesToSkip;

  /** {@code groupEnds} is room to work in, with a place for each row. */
  GroupMerger(RowOrder order, RowBatch rows, int[] groupEnds) {
    this.groupEnds = groupEnds;
    this.order = order;
    this.rows = rows;
  }

  /** As {@link StretchMerger#merge}. After it has failed, it does not try for a while. */
  boolean merge(int[] ends, long[] merged, long[] spare) {
    if (batchesToSkip > 0) {
      batchesToSkip--;
      return false;
    }
    int groups = listGroups(ends, spare);
    boolean done =
        groups * ROWS_PER_GROUP <= ends[ends.length - 1] && concatenate(spare, groups, merged);
    batchesToSkip = done ? 0 : BATCHES_SKIPPED;
    return done;
  }

  /** A group is the leading bits of its hash, above its first row. */
  private int listGroups(int[] ends, long[] groups) {
    long[] hashes = rows.hashes;
    int count = 0;
    int row = 0;
    for (int end : ends) {
      while (row < end) {
        int first = row++;
        while (row < end && hashes[row] == hashes[first]) {
          row++;
        }
        groups[count++] = (hashes[first] >>> 1 & ~BatchSorter.ROW_MASK) | first;
        groupEnds[first] = row;
      }
    }
    return count;
  }

  /** Says whether the rows are in order where the groups meet. Only that makes the result right. */
  private boolean concatenate(long[] groups, int count, long[] merged) {
    Arrays.sort(groups, 0, count);
    for (int i = 0, done = 0; i < count; i++) {
      int first = (int) (groups[i] & BatchSorter.ROW_MASK);
      if (done > 0 && order.compare(0, rows, (int) merged[done - 1], rows, first) > 0) {
        return false;
      }
      for (int row = first; row < groupEnds[first]; row++) {
        merged[done++] = row;
      }
    }
    return true;
  }
}
