package org.accrete.runtime.output;

import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Window;

/** Applies a {@link Window.RunningTotal} to rows that are in its order, and overwrites them. */
public final class RunningTotals implements RowList.Sink {
  private final long limit;
  private final RowList.Sink output;
  private final long[] group;
  private long total;

  public RunningTotals(Window.RunningTotal window, RowList.Sink output) {
    this.output = output;
    limit = window.limit();
    group = new long[window.groupColumns()];
  }

  @Override
  public void add(long[][] columns, int count) {
    long[] weights = columns[columns.length - 1];
    int kept = 0;
    for (int row = 0; row < count; row++) {
      for (int column = 0; column < group.length; column++) {
        if (columns[column][row] != group[column]) {
          group[column] = columns[column][row];
          total = columns[group.length - 1][row];
        }
      }
      long weight = weights[row];
      if ((total >= 0 || total + weight > 0) && total < limit) {
        for (long[] column : columns) {
          column[kept] = column[row];
        }
        weights[kept++] = total;
      }
      total += weight;
    }
    if (kept > 0) {
      output.add(columns, kept);
    }
  }
}
