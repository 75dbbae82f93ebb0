package org.accrete.runtime.components;

import org.accrete.core.columns.SelectionVectors;

/** The labels of some cells or components. */
interface Labels {
  /** Gives where each number's label is, or -1 if it has none. */
  void find(long[] numbers, int count, int[] places);

  void gather(int[] places, int count, long[] out);

  /**
   * Replaces the numbers in the last column by their labels, drops the rows that have none, and
   * says how many are left. Overwrites {@code places} and {@code chosen}.
   */
  default int replace(long[][] columns, int count, int[] places, int[] chosen) {
    int last = columns.length - 1;
    find(columns[last], count, places);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int place = places[i];
      chosen[kept] = i;
      places[kept] = place;
      kept += ~place >>> 31;
    }
    if (kept > 0) {
      gather(places, kept, columns[last]);
    }
    for (int column = 0; kept < count && column < last; column++) {
      SelectionVectors.gather(columns[column], chosen, kept, columns[column]);
    }
    return kept;
  }
}
