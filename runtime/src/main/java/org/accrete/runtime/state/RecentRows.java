package org.accrete.runtime.state;

import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.columns.SecretHash;
/**
 * A set of rows that is emptied often, and so usually stays in the processor's cache. A row is the
 * number of its group and some further columns. Each slot records when it was filled, so emptying
 * costs nothing.
 */
final class RecentRows implements AutoCloseable {
  private static final int SLOTS_PER_ROW = 4;

  private final Memory memory;
  private final int width;
  private final long[] hashes;

  /** Each is the {@link #round} and the group in one word, and then the further columns. */
  private NativeArray slots;

  private int capacity;
  private int size;
  private long round = 1;

  RecentRows(int width, ScratchBuffers scratch) {
    this.width = width;
    memory = scratch.memory;
    hashes = scratch.hashes;
    slots = new NativeArray(memory);
  }

  void clear() {
    round += size > 0 ? 1 : 0;
    size = 0;
  }

  /** Adds the rows, lists those that are new, and says how many they are. */
  int add(int[] groups, long[][] columns, int count, int[] fresh) {
    if ((size + (long) count) * SLOTS_PER_ROW > 2L * capacity) {
      grow(size + count);
    }
    for (int row = 0; row < count; row++) {
      hashes[row] = hashOf(groups[row]);
    }
    for (int column = 0; column < width; column++) {
      SecretHash.extendAll(hashes, columns[column], count);
    }
    int added = 0;
    for (int row = 0; row < count; row++) {
      if (insert(round << Integer.SIZE | groups[row], columns, row, hashes[row])) {
        fresh[added++] = row;
      }
    }
    size += added;
    return added;
  }

  private static long hashOf(int group) {
    return SecretHash.SEED * (2L * group + 1) + group;
  }

  private boolean insert(long head, long[][] columns, int row, long hash) {
    for (int slot = (int) hash & (capacity - 1); ; slot = (slot + 1) & (capacity - 1)) {
      int at = slot * (width + 1);
      long held = slots.get(at);
      if (held >>> Integer.SIZE != round) {
        slots.set(at, head);
        for (int column = 0; column < width; column++) {
          slots.set(at + 1 + column, columns[column][row]);
        }
        return true;
      } else if (held == head && holds(at, columns, row)) {
        return false;
      }
    }
  }

  private boolean holds(int at, long[][] columns, int row) {
    for (int column = 0; column < width; column++) {
      if (slots.get(at + 1 + column) != columns[column][row]) {
        return false;
      }
    }
    return true;
  }

  private void grow(int rows) {
    long wanted = Long.highestOneBit(rows - 1L | 1) * SLOTS_PER_ROW;
    if (wanted * (width + 1) > 2L * Rows.MAX_ROWS) {
      throw MemoryExhausted.ofRows();
    }
    int end = capacity * (width + 1);
    try (NativeArray old = slots) {
      slots = new NativeArray(memory);
      capacity = (int) wanted;
      slots.reserve(capacity * (width + 1));
      long[][] row = new long[width][1];
      for (int at = 0; at < end; at += width + 1) {
        if (old.get(at) >>> Integer.SIZE == round) {
          long hash = hashOf((int) old.get(at));
          for (int column = 0; column < width; column++) {
            row[column][0] = old.get(at + 1 + column);
            hash = SecretHash.extend(hash, row[column][0]);
          }
          insert(old.get(at), row, 0, hash);
        }
      }
    }
  }

  @Override
  public void close() {
    slots.close();
  }
}
