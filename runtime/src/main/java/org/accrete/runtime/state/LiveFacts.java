package org.accrete.runtime.state;

import java.util.function.LongUnaryOperator;
import org.accrete.core.table.RowCursor;

/**
 * The rows of a {@link SpilledRun}, without those that its scan has handed back. Any other void
 * stamp becomes {@link Memtable#UNFIRED}, so that it is void in a merged run too.
 */
final class LiveFacts implements RowCursor {
  private final RowCursor stamped;
  private final RunScan scan;
  private final LongUnaryOperator ranks;
  private int position;

  LiveFacts(RowCursor stamped, RunScan scan, LongUnaryOperator ranks) {
    this.stamped = stamped;
    this.scan = scan;
    this.ranks = ranks;
  }

  @Override
  public int width() {
    return stamped.width();
  }

  @Override
  public long remaining() {
    return stamped.remaining();
  }

  @Override
  public int read(long[][] into, int at, int limit) {
    long[] stamps = into[width() - 1];
    int end = at;
    for (int count; end == at && (count = stamped.read(into, at, limit)) > 0; ) {
      for (int row = at; row < at + count; row++, position++) {
        boolean isVoid = stamps[row] > scan.validUpTo();
        boolean isLive =
            !isVoid
                || scan.isPending(position, stamps[row], ranks.applyAsLong(into[width() - 2][row]));
        stamps[row] = isVoid ? Memtable.UNFIRED : stamps[row];
        for (int column = 0; end < row && column < width(); column++) {
          into[column][end] = into[column][row];
        }
        end += isLive ? 1 : 0;
      }
    }
    return end - at;
  }
}
