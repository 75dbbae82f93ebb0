package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.plan.Table;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunList;
import org.jspecify.annotations.Nullable;

/**
 * Reads a keyed table some whole groups at a time, with its runs merged. The rows are decoded once,
 * for all pipelines that scan them and for every {@link WindowJoin} among them.
 */
public final class ScanWindow {
  /** A group of more vectors than this is read in pieces. */
  private static final int MOST_VECTORS = 16;

  /** How many slots a {@link Lookup} may have for each row of a vector. */
  private static final int SLOTS_PER_ROW = 32;

  private final long table;
  private final List<Integer> read;
  private final int vectorRows;
  private final LongConsumer beforeGrowth;

  /** By the table's numbering, and then the number of each row's key among those that are here. */
  private final long[][] columns;

  private final long[][] buffers;
  private final long[][] keys;

  /** Each row's key number. While the window is filled, non-zero where a key begins. */
  private long[] numbers = {};

  /** Each group's first row, and then the end of the last. */
  private int[] starts = {};

  private final @Nullable Lookup[] lookups;
  private @Nullable RowCursor cursor;
  private int buffered;
  private int rows;
  private int groups;
  private long number;
  private boolean beginsGroup = true;
  private boolean endsGroup = true;

  /** {@code beforeGrowth} hears roughly how much more of the heap it is about to take. */
  public ScanWindow(
      Table table, Collection<Integer> wanted, int vectorRows, LongConsumer beforeGrowth) {
    this.table = table.id();
    this.vectorRows = vectorRows;
    this.beforeGrowth = beforeGrowth;
    read = Stream.concat(table.key().stream(), wanted.stream()).distinct().toList();
    columns = new long[table.types().size() + 1][0];
    buffers = new long[read.size()][0];
    keys = new long[table.key().size()][];
    lookups = new Lookup[columns.length];
  }

  /** It is no longer than the largest group has needed. */
  private void growTo(int capacity) {
    beforeGrowth.accept(heapBytes(capacity - numbers.length));
    for (int at = 0; at < buffers.length; at++) {
      buffers[at] = Arrays.copyOf(buffers[at], capacity);
      columns[read.get(at)] = buffers[at];
    }
    System.arraycopy(buffers, 0, keys, 0, keys.length);
    numbers = new long[capacity];
    columns[columns.length - 1] = numbers;
    starts = new int[capacity + 1];
    Arrays.fill(lookups, null);
  }

  private long heapBytes(int capacity) {
    return (buffers.length + 3L) * capacity * Long.BYTES;
  }

  /** Gives back the heap that it was charged. It must not be used again. */
  public void release() {
    beforeGrowth.accept(-heapBytes(numbers.length));
  }

  /** Starts on the keys whose hashes are in the range. */
  public void open(RunList runs, HashRange range) {
    cursor = runs.cursor(read, range);
    buffered = 0;
    rows = 0;
    endsGroup = true;
  }

  /** Moves on, and says how many rows there are now: 0 at the end of the range. */
  public int next() {
    buffered -= rows;
    for (long[] buffer : buffers) {
      System.arraycopy(buffer, rows, buffer, 0, buffered);
    }
    number++;
    beginsGroup = endsGroup;
    int target = vectorRows;
    while (!fillTo(target) && target < MOST_VECTORS * vectorRows) {
      target *= 2;
    }
    // Unless the range has ended, the last group may go on in rows that are not yet read.
    endsGroup = cursor == null || groups > 1;
    groups -= cursor != null && groups > 1 ? 1 : 0;
    rows = starts[groups];
    numberRows();
    return rows;
  }

  private void numberRows() {
    long group = -1;
    for (int row = 0; row < rows; row++) {
      group += (numbers[row] | -numbers[row]) >>> 63;
      numbers[row] = group;
    }
  }

  /** Says whether some group is then known to have ended. */
  private boolean fillTo(int target) {
    if (target > numbers.length) {
      growTo(target);
    }
    if (cursor != null && buffered < target) {
      buffered += cursor.fill(buffers, buffered, target - buffered);
      cursor = buffered < target ? null : cursor;
    }
    Arrays.fill(numbers, 0, buffered, 0);
    numbers[0] = 1;
    for (long[] key : keys) {
      for (int row = 1; row < buffered; row++) {
        numbers[row] |= key[row] ^ key[row - 1];
      }
    }
    groups = SelectionVectors.nonZero(numbers, buffered, starts);
    starts[groups] = buffered;
    return cursor == null || groups > 1;
  }

  /** How many keys its rows have. */
  public int keys() {
    return groups;
  }

  public int rowsOfFirstKey() {
    return starts[1];
  }

  /** Whether no later row has the key of one that is here. */
  public boolean endsGroup() {
    return endsGroup;
  }

  long[][] columns() {
    return columns;
  }

  /** Whether it has all rows of its keys in that table, with these columns. */
  boolean has(long other, List<Integer> some) {
    return other == table && beginsGroup && endsGroup && read.containsAll(some);
  }

  Lookup lookup(int column) {
    Lookup lookup = lookups[column];
    if (lookup == null) {
      lookup = new Lookup(columns[column]);
      lookups[column] = lookup;
    }
    lookup.refresh();
    return lookup;
  }

  /**
   * Finds rows by their group and one column, with a slot for every value of both if the column's
   * values are close together, as the numbers of snapshots are. Otherwise they are hashed.
   */
  final class Lookup {
    static final int NONE = -1;

    private final long[] values;

    /** For each row, the next one of its group that has the same value. */
    private final int[] following = new int[numbers.length];

    private final long[] sought = new long[vectorRows];
    private int[] slots = new int[0];
    private long builtFor = -1;
    private long least;

    /** Each group has so many slots, and one more that is empty. It is 0 if that is too many. */
    private int span;

    private int mask;
    private boolean repeats;

    private Lookup(long[] values) {
      this.values = values;
    }

    private void refresh() {
      if (builtFor != number) {
        builtFor = number;
        measure();
        if (span > 0) {
          place();
        } else {
          placeByHash();
        }
      }
    }

    private void measure() {
      long low = values[0];
      long high = values[0];
      for (int row = 1; row < rows; row++) {
        low = Math.min(low, values[row]);
        high = Math.max(high, values[row]);
      }
      least = low;
      long most = (long) SLOTS_PER_ROW * vectorRows / groups;
      span = Long.compareUnsigned(high - low, most) < 0 ? (int) (high - low) + 1 : 0;
    }

    private void place() {
      clearSlots(groups * (span + 1));
      int displaced = NONE;
      for (int group = 0; group < groups; group++) {
        int zero = group * (span + 1) - (int) least;
        for (int row = starts[group], end = starts[group + 1]; row < end; row++) {
          int slot = zero + (int) values[row];
          following[row] = slots[slot];
          displaced &= slots[slot];
          slots[slot] = row;
        }
      }
      repeats = displaced != NONE;
    }

    private void placeByHash() {
      mask = (4 << KeyColumns.bitsFor(rows)) - 1;
      clearSlots(mask + 1);
      repeats = false;
      for (int row = 0; row < rows; row++) {
        int slot = slotOf(numbers[row], values[row]);
        following[row] = slots[slot];
        repeats |= slots[slot] != NONE;
        slots[slot] = row;
      }
    }

    private int slotOf(long keyNumber, long value) {
      int slot = (int) SecretHash.extend(SecretHash.SEED * (keyNumber + 1), value) & mask;
      for (int row;
          (row = slots[slot]) != NONE && (values[row] != value || numbers[row] != keyNumber); ) {
        slot = (slot + 1) & mask;
      }
      return slot;
    }

    private void clearSlots(int used) {
      slots = used > slots.length ? new int[2 * used] : slots;
      Arrays.fill(slots, 0, used, NONE);
    }

    /** For each value, some row of its group that has it, or {@link #NONE}. */
    void find(long[] keyNumbers, long[] wanted, int count, int[] found) {
      if (span == 0) {
        for (int i = 0; i < count; i++) {
          found[i] = slots[slotOf(keyNumbers[i], wanted[i])];
        }
        return;
      }
      for (int i = 0; i < count; i++) {
        long offset = Math.min((wanted[i] - least) ^ Long.MIN_VALUE, span ^ Long.MIN_VALUE);
        sought[i] = keyNumbers[i] * (span + 1) + offset;
      }
      for (int i = 0; i < count; i++) {
        found[i] = slots[(int) sought[i]];
      }
    }

    boolean hasRepeats() {
      return repeats;
    }

    int after(int row) {
      return following[row];
    }
  }
}
