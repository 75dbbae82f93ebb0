package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import org.accrete.core.columns.ByteSink;

/**
 * Which facts of a {@link SpilledRun} are pending: those whose stamps are void, until they have
 * been handed back to the memtable. That takes a few passes from the last row to the first, each
 * for the next range of ranks, so the facts come back roughly best first.
 *
 * @param validUpTo later stamps are void
 * @param leastRank facts of a lower rank have been handed back
 * @param mostRank so have those up to this rank, unless they are among the first {@code unscanned}
 *     rows
 */
record RunScan(int validUpTo, long leastRank, long mostRank, int unscanned) {
  /** Before the first pass, or if there are no void stamps, after the last. */
  static RunScan of(int validUpTo, boolean hasVoidStamps) {
    return new RunScan(
        validUpTo, Long.MIN_VALUE, Long.MAX_VALUE, hasVoidStamps ? Integer.MAX_VALUE : 0);
  }

  static RunScan read(ByteBuffer in) {
    return new RunScan(in.getInt(), in.getLong(), in.getLong(), in.getInt());
  }

  void write(ByteSink out) {
    out.putInt(validUpTo).putLong(leastRank).putLong(mostRank).putInt(unscanned);
  }

  boolean isOver() {
    return unscanned == 0;
  }

  boolean isBetweenPasses() {
    return unscanned == Integer.MAX_VALUE;
  }

  boolean isPending(int row, long stamp, long rank) {
    return stamp > validUpTo && rank >= leastRank && (rank > mostRank || row < unscanned);
  }

  RunScan beginPass(long upToRank, int rows) {
    return new RunScan(validUpTo, leastRank, upToRank, rows);
  }

  RunScan advanceTo(int row) {
    return row > 0 || mostRank == Long.MAX_VALUE
        ? new RunScan(validUpTo, leastRank, mostRank, row)
        : new RunScan(validUpTo, mostRank + 1, Long.MAX_VALUE, Integer.MAX_VALUE);
  }
}
