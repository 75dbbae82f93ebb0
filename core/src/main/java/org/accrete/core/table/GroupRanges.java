package org.accrete.core.table;

/** Where some groups of one run start and end. An absent group has no rows. */
final class GroupRanges {
  private final int[] present;
  private final long[] starts;
  private final long[] ends;

  GroupRanges(int capacity) {
    present = new int[capacity];
    starts = new long[capacity];
    ends = new long[capacity];
  }

  /** The run must have a group. */
  void read(TableFile run, int[] groups, int count) {
    int any = 0;
    for (int i = 0; i < count; i++) {
      present[i] = Math.max(0, groups[i]);
      any |= groups[i];
    }
    run.ranges(present, count, starts, ends);
    for (int i = 0; any < 0 && i < count; i++) {
      ends[i] &= ~groups[i] >> 31;
    }
  }

  int start(int i) {
    return (int) starts[i];
  }

  int end(int i) {
    return (int) ends[i];
  }
}
