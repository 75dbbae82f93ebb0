package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.columns.SelectionVectors;

/**
 * Drops each row that equals the one before it. A key's rows are stored in order, so these are all
 * the repeats of a scan that leaves out the last columns, and finding them needs no hash table.
 */
final class AdjacentRepeats {
  private final long[] last;
  private final long[] differences;
  private final int[] chosen;
  private final long[][] kept;
  private boolean hasLast;

  AdjacentRepeats(int width, int vectorRows) {
    last = new long[width];
    differences = new long[vectorRows];
    chosen = new int[vectorRows];
    kept = new long[width][vectorRows];
  }

  /** Says how many rows are left. If they are fewer, they are in {@link #kept}. */
  int drop(long[][] columns, int count) {
    if (count == 0) {
      return 0;
    }
    Arrays.fill(differences, 0, count, 0);
    differences[0] = hasLast ? 0 : 1;
    for (int column = 0; column < last.length; column++) {
      long[] values = columns[column];
      differences[0] |= values[0] ^ last[column];
      for (int i = 1; i < count; i++) {
        differences[i] |= values[i] ^ values[i - 1];
      }
      last[column] = values[count - 1];
    }
    hasLast = true;
    int left = SelectionVectors.nonZero(differences, count, chosen);
    if (left < count) {
      SelectionVectors.gather(Arrays.copyOf(columns, last.length), chosen, left, kept);
    }
    return left;
  }

  long[][] kept() {
    return kept;
  }
}
