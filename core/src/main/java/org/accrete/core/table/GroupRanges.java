package org.accrete.core.table;

/** Where some groups of one run start and end. An absent group has no rows. */
final class GroupRanges {
  private final int[] bounding;
  private final long[] rows;

  GroupRanges(int capacity) {
    bounding = new int[2 * capacity];
    rows = new long[2 * capacity];
  }

  void read(TableFile run, int[] groups, int count) {
    for (int i = 0; i < count; i++) {
      bounding[2 * i] = Math.max(0, groups[i]);
      bounding[2 * i + 1] = groups[i] + 1;
    }
    run.starts(bounding, 2 * count, rows);
  }

  int start(int i) {
    return (int) rows[2 * i];
  }

  int end(int i) {
    return (int) rows[2 * i + 1];
  }
}
