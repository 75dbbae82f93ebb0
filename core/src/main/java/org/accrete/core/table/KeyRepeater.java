package org.accrete.core.table;

import java.util.Arrays;
import java.util.Objects;
import org.accrete.core.memory.RowList;

/** Reads a key column, which is stored once for each group, with a value for each row. */
final class KeyRepeater {
  private static final int PIECE = RowList.BLOCK_ROWS;
  private static final ThreadLocal<long[]> SCRATCH = ThreadLocal.withInitial(() -> new long[PIECE]);

  /** Reads consecutive groups' values to {@code out[at..]}. */
  interface ByGroup {
    void read(int from, int count, long[] out, int at);
  }

  private final int rows;
  private final int groups;
  private final ByGroup starts;

  /** The last read's first row and the row after its last, with their groups. */
  private int firstRow;

  private int firstGroup;
  private int nextRow;
  private int nextGroup;

  /** The group after the last {@code starts} at {@code rows}. */
  KeyRepeater(int rows, int groups, ByGroup starts) {
    this.rows = rows;
    this.groups = groups;
    this.starts = starts;
  }

  int groupOf(int row) {
    if (row == nextRow || row == firstRow) {
      return row == nextRow ? nextGroup : firstGroup;
    }
    long[] end = new long[1];
    return BinarySearch.first(
        0,
        groups,
        group -> {
          starts.read(group + 1, 1, end, 0);
          return end[0] > row;
        });
  }

  void read(ByGroup keys, int fromRow, int count, long[] out, int at) {
    Objects.checkFromIndexSize(fromRow, count, rows);
    firstGroup = groupOf(fromRow);
    firstRow = fromRow;
    int group = firstGroup;
    for (int done = 0; done < count; done += PIECE) {
      group = readPiece(keys, group, fromRow + done, Math.min(PIECE, count - done), out, at + done);
    }
    nextRow = fromRow + count;
    nextGroup = group;
  }

  /** Marks the rows that begin groups, and sums the marks. Returns the next row's group. */
  private int readPiece(ByGroup keys, int group, int fromRow, int count, long[] out, int at) {
    long[] scratch = SCRATCH.get();
    int endRow = fromRow + count;
    int likely = (int) ((long) count * groups / rows) + Byte.SIZE;
    for (int known = 0, some; known == 0 || scratch[known - 1] < endRow; known += some) {
      some = Math.min(likely + known, Math.min(count, groups - group) - known);
      starts.read(group + 1 + known, some, scratch, known);
    }
    Arrays.fill(out, at, at + count, 0);
    int last = markStarts(scratch, endRow, out, at - fromRow);
    int following = group + last + (scratch[last] == endRow ? 1 : 0);
    keys.read(group, last + 1, scratch, 0);
    repeat(scratch, out, at, count);
    return following;
  }

  private static int markStarts(long[] ends, int endRow, long[] out, int rowZero) {
    int group = 0;
    while (ends[group] < endRow) {
      out[rowZero + (int) ends[group++]] = 1;
    }
    return group;
  }

  private static void repeat(long[] keys, long[] out, int at, int count) {
    for (int i = at, group = 0; i < at + count; i++) {
      group += (int) out[i];
      out[i] = keys[group];
    }
  }
}
