package org.accrete.core.table;

import java.util.Arrays;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.query.Cancellation;

/** Applies a {@link RowMerge} to rows that are in order, and so have their likes beside them. */
public final class DistinctCursor implements RowCursor {
  private final RowCursor rows;

  /** Rows are alike if they agree in so many leading columns. */
  private final int compared;

  /** If so, each row is held back until the next has shown whether it is the last of its kind. */
  private final boolean keepsLast;

  private final long[] previous;
  private final long[] differences;
  private final int[] kept;
  private boolean hasPrevious;

  private DistinctCursor(RowCursor rows, int width, RowMerge merge) {
    this.rows = rows;
    compared = merge == RowMerge.SET ? width : width - 1;
    keepsLast = merge == RowMerge.MAX;
    previous = new long[rows.width()];
    differences = new long[Math.clamp(rows.remaining(), 1, RowList.BLOCK_ROWS)];
    kept = new int[differences.length];
  }

  /** Any columns after those of the schema go with the row that is kept. */
  public static RowCursor of(RowCursor rows, RunSchema schema, RowMerge merge) {
    if ((merge == RowMerge.MIN || merge == RowMerge.MAX)
        && (!schema.values().contains(schema.width() - 1)
            || schema.types().getLast() == Type.SYMBOL)) {
      throw new IllegalArgumentException(
          "only a numeric last column outside the key can be merged");
    }
    return merge == RowMerge.ALL ? rows : new DistinctCursor(rows, schema.width(), merge);
  }

  @Override
  public int width() {
    return previous.length;
  }

  @Override
  public long remaining() {
    return rows.remaining() + (keepsLast && hasPrevious ? 1 : 0);
  }

  @Override
  public int read(long[][] into, int at, int limit) {
    int most = Math.min(limit, differences.length);
    for (int count; (count = rows.read(into, at, most)) > 0; ) {
      int left = filter(into, at, count);
      if (left > 0) {
        return left;
      }
      Cancellation.check();
    }
    if (!keepsLast || !hasPrevious) {
      return 0;
    }
    for (int column = 0; column < previous.length; column++) {
      into[column][at] = previous[column];
    }
    hasPrevious = false;
    return 1;
  }

  private int filter(long[][] block, int at, int count) {
    Arrays.fill(differences, 0, count, 0);
    for (int column = 0; column < compared; column++) {
      SelectionVectors.addChanges(previous[column], block[column], at, count, differences);
    }
    if (!hasPrevious) {
      differences[0] = keepsLast ? 0 : 1;
    }
    hasPrevious = true;
    int left = SelectionVectors.nonZero(differences, count, kept);
    for (int column = 0; column < previous.length; column++) {
      long[] values = block[column];
      long last = values[at + count - 1];
      if (keepsLast) {
        System.arraycopy(values, at, values, at + 1, count - 1);
        values[at] = previous[column];
      }
      previous[column] = last;
      if (left < count) {
        SelectionVectors.compact(values, at, kept, left);
      }
    }
    return left;
  }
}
