package org.accrete.runtime.state;

import java.util.stream.Stream;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.table.KeyColumns;

/**
 * A set of rows that is emptied often, and so usually stays in the processor's cache.
 *
 * <p>Rows are numbered on from one emptying to the next, and a slot with an old number is free. So
 * emptying costs nothing. A small set is kept so sparse that few rows need to be compared at all.
 */
final class RecentRows implements AutoCloseable {
  private static final int LEAST_SLOTS_PER_VECTOR_ROW = 16;

  private final ScratchBuffers scratch;
  private final int width;
  private final NativeArray[] rows;
  private final NativeArray slots;
  private int size;

  /** How many of the rows have slots. */
  private int indexed;

  private int mask = -1;

  /** The number of the first of the {@link #rows}. */
  private int first = 1;

  RecentRows(int width, ScratchBuffers scratch) {
    this.width = width;
    this.scratch = scratch;
    rows =
        Stream.generate(() -> new NativeArray(scratch.memory))
            .limit(width)
            .toArray(NativeArray[]::new);
    slots = new NativeArray(scratch.memory);
  }

  /** With the hash table a third full. */
  long bytes() {
    return size * ((long) width * Long.BYTES + 3 * Integer.BYTES);
  }

  void clear() {
    first += size;
    size = 0;
    indexed = 0;
    if (first > Rows.MAX_ROWS) {
      first = 1;
      slots.clearInts(mask + 1);
    }
  }

  /**
   * Adds rows that are known to be new. They are hashed only if others must be compared with them.
   */
  void addNew(long[][] vector, int count) {
    for (int column = 0; column < width; column++) {
      append(column, vector[column], count);
    }
    size += count;
  }

  private void append(int column, long[] values, int count) {
    rows[column].reserve(size + count);
    rows[column].write(size, values, 0, count);
  }

  /** Adds the rows, lists those that are new, and says how many they are. */
  int add(long[][] vector, int count, int[] fresh) {
    if (size + count > mask / 2) {
      grow(size + count);
    }
    indexTheRest();
    SecretHash.ofRows(vector, width, count, scratch.hashes);
    int added = insert(vector, count, fresh);
    for (int column = 0; column < width; column++) {
      long[] values = vector[column];
      if (added < count) {
        values = scratch.values;
        SelectionVectors.gather(vector[column], fresh, added, values);
      }
      append(column, values, added);
    }
    size += added;
    indexed = size;
    return added;
  }

  private int insert(long[][] vector, int count, int[] fresh) {
    long[] hashes = scratch.hashes;
    int added = 0;
    for (int row = 0; row < count; row++) {
      int slot = (int) hashes[row] & mask;
      if (slots.getInt(slot) < first || (slot = freeSlot(slot, vector, row, fresh)) >= 0) {
        slots.setInt(slot, first + size + added);
        fresh[added++] = row;
      }
    }
    return added;
  }

  /**
   * The next free slot, or -1 if the row is there. Rows from {@link #size} on are in the vector.
   */
  private int freeSlot(int start, long[][] vector, int row, int[] fresh) {
    for (int slot = start; ; slot = (slot + 1) & mask) {
      int other = slots.getInt(slot) - first;
      if (other < 0) {
        return slot;
      }
      int column = 0;
      while (column < width
          && vector[column][row]
              == (other < size ? rows[column].get(other) : vector[column][fresh[other - size]])) {
        column++;
      }
      if (column == width) {
        return -1;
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
    indexed = 0;
  }

  private void indexTheRest() {
    for (int row = indexed; row < size; row++) {
      long hash = SecretHash.SEED;
      for (int column = 0; column < width; column++) {
        hash = SecretHash.extend(hash, rows[column].get(row));
      }
      int slot = (int) hash & mask;
      while (slots.getInt(slot) >= first) {
        slot = (slot + 1) & mask;
      }
      slots.setInt(slot, first + row);
    }
  }

  @Override
  public void close() {
    Stream.of(rows).forEach(NativeArray::close);
    slots.close();
  }
}
