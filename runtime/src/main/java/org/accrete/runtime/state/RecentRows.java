package org.accrete.runtime.state;

import org.accrete.core.columns.SecretHash;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.table.KeyColumns;

/**
 * A set of rows that is emptied often, and so usually stays in the processor's cache. A row is the
 * number of its group and some further columns.
 *
 * <p>Rows are numbered on from one emptying to the next, and a slot with an old number is free. So
 * emptying costs nothing. A small set is kept so sparse that few rows need to be compared at all.
 */
final class RecentRows implements AutoCloseable {
  private static final int LEAST_SLOTS_PER_VECTOR_ROW = 16;

  private final ScratchBuffers scratch;
  private final int width;
  private final Rows rows;
  private final NativeArray slots;

  /** The vector that is being added: its further columns, and then its groups. */
  private final long[][] vector;

  private int mask = -1;

  /** The number of the first of the {@link #rows}. */
  private int first = 1;

  /** For rows with so many further columns. */
  RecentRows(int width, ScratchBuffers scratch) {
    this.width = width;
    this.scratch = scratch;
    rows = new Rows(scratch.memory, width + 1);
    slots = new NativeArray(scratch.memory);
    vector = new long[width + 1][];
    vector[width] = new long[scratch.vectorRows];
  }

  void clear() {
    first += rows.size();
    rows.truncate(0);
    if (first > Rows.MAX_ROWS) {
      first = 1;
      slots.clearInts(mask + 1);
    }
  }

  /**
   * Adds the rows, whose further columns are the last of those given. Lists the rows that are new,
   * and says how many they are.
   */
  int add(int[] groups, long[][] columns, int count, int[] fresh) {
    if (rows.size() + count > mask / 2) {
      grow(rows.size() + count);
    }
    System.arraycopy(columns, columns.length - width, vector, 0, width);
    long[] numbers = vector[width];
    for (int row = 0; row < count; row++) {
      numbers[row] = groups[row];
    }
    SecretHash.ofRows(vector, width + 1, count, scratch.hashes);
    int known = rows.size();
    int added = insert(count, known, fresh);
    if (added == count) {
      rows.append(vector, count);
    } else {
      rows.extend(added);
      for (int column = 0; column <= width; column++) {
        rows.write(column, known, vector[column], fresh, added);
      }
    }
    return added;
  }

  private int insert(int count, int known, int[] fresh) {
    long[] hashes = scratch.hashes;
    int added = 0;
    for (int row = 0; row < count; row++) {
      int slot = (int) hashes[row] & mask;
      if (slots.getInt(slot) < first || (slot = freeSlot(slot, row, known, fresh)) >= 0) {
        slots.setInt(slot, first + known + added);
        fresh[added++] = row;
      }
    }
    return added;
  }

  /**
   * The next free slot, or -1 if the row is there. Rows from {@code known} on are in the vector.
   */
  private int freeSlot(int start, int row, int known, int[] fresh) {
    for (int slot = start; ; slot = (slot + 1) & mask) {
      int other = slots.getInt(slot) - first;
      if (other < 0) {
        return slot;
      }
      int column = width;
      while (vector[column][row]
          == (other < known ? rows.get(other, column) : vector[column][fresh[other - known]])) {
        if (column-- == 0) {
          return -1;
        }
      }
    }
  }

  private void grow(int needed) {
    int wanted = Math.max(2 * needed + 1, LEAST_SLOTS_PER_VECTOR_ROW * scratch.vectorRows);
    if (needed >= Rows.MAX_ROWS) {
      throw MemoryExhausted.ofRows();
    }
    mask = (1 << KeyColumns.bitsFor(wanted)) - 1;
    slots.clearInts(mask + 1);
    for (int row = 0; row < rows.size(); row++) {
      long hash = SecretHash.SEED;
      for (int column = 0; column <= width; column++) {
        hash = SecretHash.extend(hash, rows.get(row, column));
      }
      int slot = (int) hash & mask;
      while (slots.getInt(slot) != 0) {
        slot = (slot + 1) & mask;
      }
      slots.setInt(slot, first + row);
    }
  }

  @Override
  public void close() {
    rows.close();
    slots.close();
  }
}
