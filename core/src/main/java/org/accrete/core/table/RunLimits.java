package org.accrete.core.table;

import org.accrete.core.memory.RowList;

/**
 * The sizes in which runs are made. The same rows give the same bytes only under the same limits. A
 * reader needs none of them.
 *
 * @param blockRows the values in a block of a narrow run: a power of two from 2 to 2^15
 * @param batchRows the narrow rows that are sorted in the processor's cache: from 4 to 2^15
 * @param mergeWays the most runs that one merger reads; more are merged in a tree
 * @param runRows the most rows in a run
 */
public record RunLimits(int blockRows, int batchRows, int mergeWays, int runRows) {
  private static final int MOST_ROWS = 1 << 15;

  public static final RunLimits DEFAULT = new RunLimits(MOST_ROWS, MOST_ROWS, 512, 1 << 30);

  /** Rows of up to so many columns are narrow. */
  static final int NARROW_COLUMNS = 4;

  /** A writer holds a block of every column on the heap. */
  private static final int BLOCK_VALUES = 1 << 18;

  public RunLimits {
    if (Integer.bitCount(blockRows) != 1
        || blockRows != Math.clamp(blockRows, 2, MOST_ROWS)
        || batchRows != Math.clamp(batchRows, 4, MOST_ROWS)
        || mergeWays != Math.clamp(mergeWays, 2, batchRows / 2)
        || runRows < 1) {
      throw new IllegalArgumentException("runs cannot be made in these sizes");
    }
  }

  /** The default for vectors of the usual size, and smaller for the simulator's smaller ones. */
  public static RunLimits forVectorsOf(int vectorRows) {
    if (vectorRows >= RowList.BLOCK_ROWS) {
      return DEFAULT;
    }
    int rows = Integer.highestOneBit(Math.max(2, vectorRows));
    return new RunLimits(2 * rows, 8 * rows, Math.max(2, rows / 2), DEFAULT.runRows);
  }

  int blockBits(int width) {
    // With fewer rows than a vector has, the descriptors would outgrow the values.
    int rows = Math.min(blockRows, Math.max(RowList.BLOCK_ROWS, BLOCK_VALUES / Math.max(1, width)));
    return Integer.numberOfTrailingZeros(Integer.highestOneBit(rows));
  }

  int batchRows(int width) {
    return width <= NARROW_COLUMNS ? batchRows : Math.clamp(BLOCK_VALUES / width, 4, batchRows);
  }
}
