package org.accrete.core.table;

import java.util.List;
import java.util.function.IntFunction;
import org.accrete.core.columns.Type;

/**
 * Looks for a batch of whole rows in ordered runs. All the rows halve their groups in step, so that
 * their reads are batched. A column is read only for the rows that tie on those before it.
 */
final class RowSearch {
  private final List<Type> types;
  private final List<Integer> values;
  private final int count;
  private final GroupRanges ranges;

  /** For each row, the stretch of its group in which it may still be. */
  private final int[] lows;

  private final int[] highs;

  /** The rows that are being compared, and the places in the run that they are compared with. */
  private final int[] tied;

  private final int[] middles;
  private final long[] stored;

  /** The {@code values} are the columns outside the key. */
  RowSearch(List<Type> types, List<Integer> values, int count) {
    this.types = types;
    this.values = values;
    this.count = count;
    ranges = new GroupRanges(count);
    lows = new int[count];
    highs = new int[count];
    tied = new int[count];
    middles = new int[count];
    stored = new long[count];
  }

  /** Zeroes the flag of each row that the run has. It skips rows whose flag is zero. */
  void clearIfFound(TableFile run, RowBatch keys, IntFunction<long[]> columns, long[] flags) {
    run.find(keys.columns, keys.hashes, count, middles);
    ranges.read(run, middles, count);
    for (int row = 0; row < count; row++) {
      lows[row] = ranges.start(row);
      highs[row] = flags[row] == 0 ? lows[row] : ranges.end(row);
    }
    for (int left; (left = listOpen()) > 0; ) {
      for (int at = 0; at < values.size() && left > 0; at++) {
        left = narrow(run, values.get(at), columns.apply(values.get(at)), left);
      }
      for (int i = 0; i < left; i++) {
        flags[tied[i]] = 0;
        highs[tied[i]] = lows[tied[i]];
      }
    }
  }

  private int listOpen() {
    int open = 0;
    for (int row = 0; row < count; row++) {
      tied[open] = row;
      middles[open] = (lows[row] + highs[row]) >>> 1;
      open += (lows[row] - highs[row]) >>> 31;
    }
    return open;
  }

  /** Halves the stretches of the rows that differ in this column, and says how many do not. */
  private int narrow(TableFile run, int column, long[] sought, int compared) {
    run.gather(column, middles, compared, stored);
    Type type = types.get(column);
    int left = 0;
    for (int i = 0; i < compared; i++) {
      int row = tied[i];
      int side = RowOrder.compare(type, stored[i], sought[row], run.symbols());
      if (side < 0) {
        lows[row] = middles[i] + 1;
      } else if (side > 0) {
        highs[row] = middles[i];
      } else {
        middles[left] = middles[i];
        tied[left++] = row;
      }
    }
    return left;
  }
}
