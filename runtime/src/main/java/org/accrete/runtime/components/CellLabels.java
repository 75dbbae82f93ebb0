package org.accrete.runtime.components;

import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.RunList;

/** One partition of a table of cells and their labels, whose key is the cell. For one thread. */
final class CellLabels implements Labels {
  private final RunList table;
  private final long[][] distinct = new long[1][RowList.BLOCK_ROWS];
  private final long[] hashes = new long[RowList.BLOCK_ROWS];
  private final int[] rows = new int[RowList.BLOCK_ROWS];
  private final long[] labels = new long[RowList.BLOCK_ROWS];

  CellLabels(RunList table) {
    this.table = table;
  }

  /** Looks up each stretch of equal cells once. The places hold until the next call. */
  @Override
  public void find(long[] cells, int count, int[] places) {
    int size = 0;
    for (int i = 0; i < count; i++) {
      size += i == 0 || cells[i] != cells[i - 1] ? 1 : 0;
      distinct[0][size - 1] = cells[i];
      places[i] = size - 1;
    }
    System.arraycopy(distinct[0], 0, hashes, 0, size);
    Hashing.hashEach(hashes, 0, size);
    table.find(distinct, hashes, size, rows);
    for (int i = 0; i < count; i++) {
      places[i] |= rows[places[i]] >> 31;
    }
    for (int i = 0; i < size; i++) {
      rows[i] = Math.max(0, rows[i]);
    }
    if (!table.runs().isEmpty()) {
      table.runs().getFirst().gather(1, rows, size, labels);
    }
  }

  @Override
  public void gather(int[] places, int count, long[] out) {
    SelectionVectors.gather(labels, places, count, out);
  }
}
