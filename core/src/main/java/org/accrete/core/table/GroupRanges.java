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

  void read(TableFile run, int[] groups, int count) {
    int some = 0;
    for (int i = 0; i < count; i++) {
      present[some] = groups[i];
      some += ~groups[i] >>> 31;
    }
    run.ranges(present, some, starts, ends);
    for (int i = count - 1; i >= some; i--) {
      int isPresent = ~groups[i] >> 31;
      some += isPresent;
      starts[i] = starts[some] & isPresent;
      ends[i] = ends[some] & isPresent;
    }
  }

  /** Keeps only the first row of each group, or only the last. */
  void keepEnd(boolean last, int count) {
    for (int i = 0; i < count; i++) {
      if (last) {
        narrow(i, Math.max(start(i), end(i) - 1), end(i));
      } else {
        narrow(i, start(i), Math.min(end(i), start(i) + 1));
      }
    }
  }

  void narrow(int i, int start, int end) {
    starts[i] = start;
    ends[i] = end;
  }

  int start(int i) {
    return (int) starts[i];
  }

  int end(int i) {
    return (int) ends[i];
  }
}
