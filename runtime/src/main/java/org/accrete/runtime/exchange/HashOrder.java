package org.accrete.runtime.exchange;

import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.KeyColumns;

/**
 * Puts a few vectors of rows nearly in the order of their keys' hashes. An index and the state
 * beside it are in that order, so the rows then meet each page once and in turn.
 */
final class HashOrder {
  private final int[] ends;
  private final int[] chosen;
  private long[] hashes = {};
  private int[] bins = {};
  private int[] order = {};
  private long[][] vector = {};

  HashOrder(int vectorRows) {
    ends = new int[vectorRows];
    chosen = new int[vectorRows];
  }

  /** Gives the sink a vector at a time. */
  void handOn(KeyColumns key, long[][] columns, int rows, RowList.Sink sink) {
    if (hashes.length < rows) {
      hashes = new long[columns[0].length];
      bins = new int[hashes.length];
      order = new int[hashes.length];
    }
    if (vector.length < columns.length) {
      vector = new long[columns.length][chosen.length];
    }
    key.hashAll(columns, rows, hashes);
    assignBins(rows);
    SelectionVectors.sort(bins, rows, order, ends);
    int piece = Math.ceilDiv(rows, Math.ceilDiv(rows, chosen.length));
    for (int first = 0; first < rows; first += piece) {
      int count = Math.min(piece, rows - first);
      System.arraycopy(order, first, chosen, 0, count);
      for (int column = 0; column < columns.length; column++) {
        SelectionVectors.gather(columns[column], chosen, count, vector[column]);
      }
      sink.add(vector, count);
    }
  }

  private void assignBins(int rows) {
    long least = Long.MAX_VALUE;
    long greatest = 0;
    for (int i = 0; i < rows; i++) {
      least = Math.min(least, hashes[i] >>> Integer.SIZE);
      greatest = Math.max(greatest, hashes[i] >>> Integer.SIZE);
    }
    long scale = ((long) ends.length << Integer.SIZE) / (greatest - least + 1);
    for (int i = 0; i < rows; i++) {
      bins[i] = (int) ((((hashes[i] >>> Integer.SIZE) - least) * scale) >>> Integer.SIZE);
    }
  }
}
