package org.accrete.runtime.output;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Rows;
import org.accrete.core.query.Cancellation;
import org.accrete.core.table.BinarySearch;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;

/** Numbers the symbols of some columns in the order of their bytes, off the heap. */
final class AlphabeticalRanks implements AutoCloseable {
  private static final int ID = 0;
  private static final int RANK = 1;

  /** Each symbol's id, ascending, and its rank. */
  private final Rows byId;

  /** The ids by rank in one column, and room to sort them in the other. */
  private final Rows byRank;

  private final RunContext context;
  private int sortedColumn;

  AlphabeticalRanks(RunContext context) {
    this.context = context;
    byId = new Rows(context.memory(), 2);
    byRank = new Rows(context.memory(), 2);
  }

  /** May be called once. */
  void number(RowCursor rows, List<Integer> symbolColumns) {
    try (RunSorter ids = new RunSorter(new RunSchema(List.of(Type.NUMBER), List.of()), context)) {
      rows.drainTo((columns, count) ->
          symbolColumns.forEach(column -> ids.add(new long[][] {columns[column]}, count)));
      ids.sorted(RowMerge.SET)
          .drainTo((columns, count) -> {
            long[][] twice = {columns[0], columns[0]};
            byId.append(twice, count);
            byRank.append(twice, count);
          });
    }
    int size = byRank.size();
    for (int length = 1; length < size; length *= 2, sortedColumn ^= 1) {
      Cancellation.check();
      for (int start = 0; start < size; start += 2 * length) {
        merge(start, Math.min(size, start + length), Math.min(size, start + 2 * length));
      }
    }
    for (int rank = 0; rank < size; rank++) {
      byId.set(placeOf(symbolOf(rank)), RANK, rank);
    }
  }

  long rankOf(long symbol) {
    return byId.get(placeOf(symbol), RANK);
  }

  long symbolOf(long rank) {
    return byRank.get((int) rank, sortedColumn);
  }

  private void merge(int start, int middle, int end) {
    for (int at = start, left = start, right = middle; at < end; at++) {
      boolean isLeft =
          right == end
              || (left < middle && context.symbols().compare(symbolOf(left), symbolOf(right)) < 0);
      byRank.set(at, sortedColumn ^ 1, symbolOf(isLeft ? left++ : right++));
    }
  }

  private int placeOf(long symbol) {
    return BinarySearch.first(0, byId.size(), row -> byId.get(row, ID) >= symbol);
  }

  @Override
  public void close() {
    byId.close();
    byRank.close();
  }
}
