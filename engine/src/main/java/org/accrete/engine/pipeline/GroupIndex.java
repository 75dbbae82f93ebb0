package org.accrete.engine.pipeline;

import org.accrete.base.memory.Span;
import org.accrete.base.table.Key;
import org.accrete.base.table.TableFile;

/**
 * A hash table over one column of one group of a table. A group usually fits the processor's
 * nearest cache, so a join that goes group by group never waits for memory.
 */
final class GroupIndex {
  /** Ends the rows that have a value. */
  static final int NONE = -1;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int MOST_SLOT_BITS = 30;

  private final TableFile file;
  private final int column;
  private final long[] block;
  private final Span values;

  /** For each slot and for each row, the next row with the same value, plus one. */
  private final Span slots;

  private final Span followers;
  private int group = TableFile.ABSENT;
  private int start;
  private int shift;
  private int mask;

  GroupIndex(TableFile file, int column, long[] block, Site site) {
    this.file = file;
    this.column = column;
    this.block = block;
    values = site.newSpan();
    slots = site.newSpan();
    followers = site.newSpan();
  }

  /** Makes this the group that is searched, and returns how many rows that took. */
  int load(int wanted) {
    if (wanted == group) {
      return 0;
    }
    start = file.start(wanted);
    int size = file.start(wanted + 1) - start;
    int bits = Math.min(MOST_SLOT_BITS, Key.bitsFor(size) + 2);
    shift = Long.SIZE - bits;
    mask = (1 << bits) - 1;
    slots.clearInts(mask + 1);
    values.reserve(size);
    followers.reserveInts(size);
    for (int first = 0; first < size; first += block.length) {
      int count = Math.min(block.length, size - first);
      file.readStored(column, start + first, count, block, 0);
      insertBlock(first, count);
    }
    group = wanted;
    return size;
  }

  private void insertBlock(int first, int count) {
    for (int i = 0; i < count; i++) {
      int slot = slotOf(block[i]);
      values.set(first + i, block[i]);
      followers.setInt(first + i, slots.getInt(slot));
      slots.setInt(slot, first + i + 1);
    }
  }

  /** The position in the file of some row of the group with this value, or {@link #NONE}. */
  int first(long value) {
    return position(slots.getInt(slotOf(value)));
  }

  /** The next row with the same value. It holds good if the group has been loaded again since. */
  int after(int position) {
    return position(followers.getInt(position - start));
  }

  private int position(int entry) {
    return entry == 0 ? NONE : start + entry - 1;
  }

  private int slotOf(long value) {
    int slot = (int) (value * GOLDEN_RATIO >>> shift);
    for (int entry; (entry = slots.getInt(slot)) != 0 && values.get(entry - 1) != value; ) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
