package org.accrete.core.table;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;

/** Finds where groups begin in a stream of ordered rows, and checks that order. */
final class GroupFinder {
  private final int[] key;
  private final KeyColumns ofKeys;
  private final RowOrder order;
  private final long[] lastKey;
  private final RowBatch lastRow;
  private boolean hasLastRow;
  private long lastHash;
  private RowBatch keys = new RowBatch(0, 0);
  private long[] starts = new long[0];
  private int[] firstRows = new int[0];

  GroupFinder(RunSchema schema, SymbolDictionary symbols) {
    order = new RowOrder(schema, symbols);
    key = order.key.columns();
    ofKeys = KeyColumns.leading(schema.ofKey().types(), key.length);
    lastKey = new long[key.length];
    lastRow = new RowBatch(schema.width(), 1);
  }

  /** The keys and hashes of the groups that were last found. */
  RowBatch keys() {
    return keys;
  }

  /** Their first rows. */
  long[] starts() {
    return starts;
  }

  /** Takes the rows from number {@code firstRow} on, and says how many groups begin among them. */
  int find(long[][] columns, int count, int firstRow) {
    if (starts.length < count) {
      keys = new RowBatch(key.length, count);
      starts = new long[count];
      firstRows = new int[count];
    }
    Arrays.fill(starts, 0, count, 0);
    starts[0] = firstRow == 0 ? 1 : 0;
    for (int k = 0; k < key.length; k++) {
      SelectionVectors.addChanges(lastKey[k], columns[key[k]], 0, count, starts);
      lastKey[k] = columns[key[k]][count - 1];
    }
    int found = SelectionVectors.nonZero(starts, count, firstRows);
    for (int k = 0; k < key.length; k++) {
      SelectionVectors.gather(columns[key[k]], firstRows, found, keys.columns[k]);
    }
    for (int i = 0; i < found; i++) {
      starts[i] = (long) firstRow + firstRows[i];
    }
    ofKeys.hashAll(keys.columns, found, keys.hashes);
    requireRising(keys.hashes, found);
    return found;
  }

  private void requireRising(long[] hashes, int count) {
    long last = lastHash;
    for (int i = 0; i < count; last = hashes[i++]) {
      if (Long.compareUnsigned(hashes[i], last) < 0) {
        throw new IllegalArgumentException("a run's keys are out of order");
      }
    }
    lastHash = last;
  }

  /** Checks every level of the order, which is too slow for anything but an assertion. */
  boolean areInOrder(long[][] columns, int count) {
    RowBatch rows = new RowBatch(lastRow.columns.length, count);
    Arrays.setAll(rows.columns, column -> columns[column]);
    order.key.hashAll(columns, count, rows.hashes);
    boolean follows = !hasLastRow || order.compare(0, lastRow, 0, rows, 0) <= 0;
    rows.copyTo(count - 1, lastRow, 0, 1);
    hasLastRow = true;
    return follows
        && IntStream.range(1, count).allMatch(i -> order.compare(0, rows, i - 1, rows, i) <= 0);
  }
}
