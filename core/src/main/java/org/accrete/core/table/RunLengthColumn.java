package org.accrete.core.table;

import java.util.Arrays;
import java.util.Objects;

/**
 * Scans a column of a loaded table that is stored as runs of equal values. Input tends to come
 * sorted or grouped by some of its columns, and those then take almost no space.
 */
final class RunLengthColumn {
  private static final int RUNS_AT_ONCE = 512;

  private final VerifiedField values;
  private final VerifiedField ends;
  private final int runs;

  /** The {@code count} runs that were last read, from {@code firstRun} on. */
  private long[] someValues = new long[0];

  private long[] someEnds = new long[0];
  private int firstRun;
  private int count;
  private int at;
  private int nextRow = -1;

  /** For each run, its value and the row after its last. */
  RunLengthColumn(VerifiedField values, VerifiedField ends, int runs) {
    this.values = values;
    this.ends = ends;
    this.runs = runs;
  }

  void scan(int fromRow, int rows, long[] out, int outStart) {
    if (fromRow != nextRow && rows > 0) {
      load(runOf(fromRow));
    }
    for (int done = 0; done < rows; ) {
      if (at == count) {
        load(firstRun + count);
      }
      int runEnd = (int) someEnds[at] - fromRow;
      int end = Math.min(rows, runEnd);
      Arrays.fill(out, outStart + done, outStart + end, someValues[at]);
      done = end;
      at += end == runEnd ? 1 : 0;
    }
    nextRow = rows > 0 ? fromRow + rows : nextRow;
    if (at == count && firstRun + count == runs) {
      // A table has many files, so each holds its buffers only while it is being read.
      someValues = new long[0];
      someEnds = someValues;
      nextRow = -1;
    }
  }

  private void load(int run) {
    if (someValues.length == 0) {
      someValues = new long[Math.min(RUNS_AT_ONCE, runs)];
      someEnds = new long[someValues.length];
    }
    firstRun = Objects.checkIndex(run, runs);
    at = 0;
    count = Math.min(someValues.length, runs - run);

    values.read(run, count, someValues, 0);
    ends.read(run, count, someEnds, 0);
  }

  private int runOf(int row) {
    int low = 0;
    for (int high = runs; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ends.get(middle) <= row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
