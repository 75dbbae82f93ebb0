package org.accrete.runtime.exchange;

import java.util.Arrays;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.runtime.state.ValueRanking;

/**
 * Keeps only the best of neighbouring rows that have the same key, as a join gives them when it
 * takes the least or greatest over a group. Unlike the {@link SenderCombiner}, it needs no hashing.
 */
final class AdjacentRowCombiner {
  private static final int FEWEST_ROWS = 64;

  private final ValueRanking ranking;
  private final int keyWidth;
  private final long[] differences;
  private final int[] leaders;
  private final long[][] merged;

  AdjacentRowCombiner(ValueRanking ranking, int width, int vectorRows) {
    this.ranking = ranking;
    keyWidth = width - 1;
    differences = new long[vectorRows];
    leaders = new int[vectorRows];
    merged = new long[width][vectorRows];
  }

  /** A guess, from two pairs of rows some way apart. */
  boolean seesRuns(long[][] columns, int count) {
    boolean alike = count >= Math.min(FEWEST_ROWS, leaders.length) && count > 2;
    for (int column = 0; alike && column < keyWidth; column++) {
      long[] values = columns[column];
      alike = values[0] == values[2] && values[count - 3] == values[count - 1];
    }
    return alike;
  }

  /** Puts one row for each run in {@link #merged}, and says how many. */
  int merge(long[][] columns, int count) {
    Arrays.fill(differences, 0, count, 0);
    differences[0] = 1;
    for (int column = 0; column < keyWidth; column++) {
      long[] values = columns[column];
      for (int row = 1; row < count; row++) {
        differences[row] |= values[row] ^ values[row - 1];
      }
    }
    int runs = SelectionVectors.nonZero(differences, count, leaders);
    for (int column = 0; column < keyWidth; column++) {
      SelectionVectors.gather(columns[column], leaders, runs, merged[column]);
    }
    for (int run = 0; run < runs; run++) {
      merged[keyWidth][run] =
          best(columns[keyWidth], leaders[run], run + 1 < runs ? leaders[run + 1] : count);
    }
    return runs;
  }

  long[][] merged() {
    return merged;
  }

  private long best(long[] values, int start, int end) {
    long best = values[start];
    long bestRank = ranking.rank(best);
    for (int row = start + 1; row < end; row++) {
      if (ranking.rank(values[row]) < bestRank) {
        best = values[row];
        bestRank = ranking.rank(best);
      }
    }
    return best;
  }
}
