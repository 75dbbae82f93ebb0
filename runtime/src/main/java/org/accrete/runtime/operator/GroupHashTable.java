package org.accrete.runtime.operator;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.plan.Binding;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.Matches;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;

/**
 * Finds rows by one column within one group of a table. A group usually fits the processor's
 * nearest cache, so a join that goes group by group never waits for memory. Values that are close
 * together, such as snapshot numbers, are their own slots; others are hashed.
 */
final class GroupHashTable {
  /** Ends the rows that have a value. */
  static final int NONE = -1;

  private static final int MOST_SLOT_BITS = 30;

  private final RunList index;
  private final Matches matches;
  private final long[] block;
  private final NativeArray values;

  /** The group's values, by column. */
  private final Map<Integer, NativeArray> columns = new TreeMap<>();

  /** For each slot and for each row, the next row with the same value, plus one. */
  private final NativeArray slots;

  private final NativeArray nextWithSameValue;
  private int group = TableFile.ABSENT;
  private int slotBits;
  private long least;
  private long greatest;
  private boolean direct;
  private boolean repeats;

  /** The {@code matches} must produce no more rows at once than the {@code block} holds. */
  GroupHashTable(
      RunList index,
      int column,
      List<Binding> bindings,
      Matches matches,
      long[] block,
      PartitionContext partition) {
    this.index = index;
    this.matches = matches;
    this.block = block;
    values = partition.newWorkArray();
    columns.put(column, values);
    bindings.forEach(each -> columns.computeIfAbsent(each.column(), _ -> partition.newWorkArray()));
    slots = partition.newWorkArray();
    nextWithSameValue = partition.newWorkArray();
  }

  /** Makes this the group that is searched, and returns how many rows that took. */
  int load(int wanted) {
    if (wanted == group) {
      return 0;
    }
    int size = readValues(wanted);
    slotBits = Math.min(MOST_SLOT_BITS, KeyColumns.bitsFor(size) + 2);
    direct = Long.compareUnsigned(greatest - least, 1L << slotBits) < 0;
    slots.clearInts(direct ? (int) (greatest - least) + 1 : 1 << slotBits);
    nextWithSameValue.reserveInts(size);
    repeats = direct ? placeDirectly(size) : placeByHash(size);
    group = wanted;
    return size;
  }

  /** Reads a bound column of some rows of the group. */
  void gather(int bound, int[] positions, int from, int to, long[] out) {
    NativeArray stored = Objects.requireNonNull(columns.get(bound));
    for (int i = from; i < to; i++) {
      out[i] = stored.get(positions[i]);
    }
  }

  private int readValues(int wanted) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    int size = 0;
    matches.openGroups(index, new int[] {wanted}, 1);
    for (int count; (count = matches.next()) > 0; size += count) {
      for (Map.Entry<Integer, NativeArray> each : columns.entrySet()) {
        matches.read(each.getKey(), block);
        each.getValue().reserve(size + count);
        each.getValue().write(size, block, 0, count);
      }
      values.read(size, count, block, 0);
      for (int i = 0; i < count; i++) {
        low = Math.min(low, block[i]);
        high = Math.max(high, block[i]);
      }
    }
    least = low;
    greatest = high;
    return size;
  }

  private boolean placeDirectly(int size) {
    int displaced = 0;
    for (int row = 0; row < size; row++) {
      displaced |= place(row, (int) (values.get(row) - least));
    }
    return displaced != 0;
  }

  private boolean placeByHash(int size) {
    int displaced = 0;
    for (int row = 0; row < size; row++) {
      displaced |= place(row, slotOf(values.get(row)));
    }
    return displaced != 0;
  }

  private int place(int row, int slot) {
    int displaced = slots.getInt(slot);
    nextWithSameValue.setInt(row, displaced);
    slots.setInt(slot, row + 1);
    return displaced;
  }

  /** For each value, the position in the group of some row that has it, or {@link #NONE}. */
  void find(long[] wanted, int from, int to, int[] positions) {
    if (direct) {
      for (int i = from; i < to; i++) {
        long value = wanted[i];
        positions[i] =
            value < least || value > greatest
                ? NONE
                : position(slots.getInt((int) (value - least)));
      }
    } else {
      for (int i = from; i < to; i++) {
        positions[i] = position(slots.getInt(slotOf(wanted[i])));
      }
    }
  }

  /** The next row with the same value. It holds good if the group has been loaded again since. */
  int after(int position) {
    return repeats ? position(nextWithSameValue.getInt(position)) : NONE;
  }

  private int position(int entry) {
    return entry == 0 ? NONE : entry - 1;
  }

  private int slotOf(long value) {
    int slot = SecretHash.of(value) & ((1 << slotBits) - 1);
    for (int entry; (entry = slots.getInt(slot)) != 0 && values.get(entry - 1) != value; ) {
      slot = (slot + 1) & ((1 << slotBits) - 1);
    }
    return slot;
  }
}
