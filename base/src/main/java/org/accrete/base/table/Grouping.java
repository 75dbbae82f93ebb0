package org.accrete.base.table;

import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Rows;
import org.accrete.base.memory.Words;

/**
 * Puts rows in a table's order: no repeats, equal keys together, keys in order of {@link
 * Key#bucket}.
 *
 * <p>One pass deals the rows into bins that fit the processor's cache. Each bin is then finished on
 * its own with a hash table and a counting sort, so no comparison sort is needed however large a
 * key's group is.
 */
public final class Grouping implements AutoCloseable {
  private static final int BIN_ROWS = 1 << 14;
  private static final int MAX_BIN_BITS = 10;

  private final Key key;
  private final Key wholeRow;
  private final Key spread;
  private final int bucketBits;
  private final int binBits;
  private final Rows bin;
  private final Words slots;
  private final Words buckets;
  private final Words order;

  private Grouping(List<Type> types, List<Integer> keyColumns, int rows, Memory memory) {
    key = new Key(types, keyColumns);
    wholeRow = Key.leading(types, types.size());
    spread = keyColumns.isEmpty() ? wholeRow : key;
    bucketBits = Key.bitsFor(rows);
    binBits = Math.min(Key.bitsFor(rows / BIN_ROWS), MAX_BIN_BITS);
    bin = new Rows(memory, types.size());
    slots = new Words(memory);
    buckets = new Words(memory);
    order = new Words(memory);
  }

  /**
   * Returns a grouped copy of the rows, which the caller must close.
   *
   * @param distinct whether the rows are known to have no repeats
   */
  public static Rows of(
      Rows rows, List<Type> types, List<Integer> key, boolean distinct, Memory memory) {
    Rows grouped = new Rows(memory, rows.width());
    try (Grouping grouping = new Grouping(types, key, rows.size(), memory)) {
      int written = 0;
      int start = 0;
      for (int end : grouping.deal(rows, grouped)) {
        grouping.load(grouped, start, end, distinct);
        written = grouping.unload(grouped, written);
        start = end;
      }
      grouped.truncate(written);
      return grouped;
    } catch (RuntimeException e) {
      grouped.close();
      throw e;
    }
  }

  /** Copies the rows bin by bin, and returns where each bin ends. */
  private int[] deal(Rows rows, Rows dealt) {
    int[] next = new int[1 << binBits];
    for (int row = 0; row < rows.size(); row++) {
      next[Key.bucket(spread.hash(rows, row), binBits)]++;
    }
    for (int i = 0; i < next.length; i++) {
      next[i] = dealt.extend(next[i]);
    }
    for (int row = 0; row < rows.size(); row++) {
      dealt.copy(next[Key.bucket(spread.hash(rows, row), binBits)]++, rows, row);
    }
    return next;
  }

  /** Takes one bin's distinct rows aside. */
  private void load(Rows dealt, int start, int end, boolean distinct) {
    bin.truncate(0);
    bin.extend(end - start);
    int mask = (2 << Key.bitsFor(end - start)) - 1;
    if (!distinct) {
      slots.clearInts(mask + 1L);
    }
    int size = 0;
    for (int row = start; row < end; row++) {
      bin.copy(size, dealt, row);
      if (distinct || isNew(size, mask)) {
        size++;
      }
    }
    bin.truncate(size);
  }

  private boolean isNew(int row, int mask) {
    for (int slot = (int) wholeRow.hash(bin, row) & mask; ; slot = (slot + 1) & mask) {
      int other = slots.getInt(slot) - 1;
      if (other < 0) {
        slots.setInt(slot, row + 1);
        return true;
      } else if (bin.agree(row, other, wholeRow.columns())) {
        return false;
      }
    }
  }

  /** Writes the bin back in order, from {@code written} on, and returns where it ends. */
  private int unload(Rows out, int written) {
    int count = 1 << (bucketBits - binBits);
    buckets.clearInts(count + 1L);
    slots.reserveInts(bin.size());
    order.reserveInts(bin.size());
    for (int row = 0; row < bin.size(); row++) {
      int bucket = Key.bucket(spread.hash(bin, row), bucketBits) & (count - 1);
      slots.setInt(row, bucket);
      buckets.setInt(bucket + 1, buckets.getInt(bucket + 1) + 1);
    }
    for (int bucket = 1; bucket < count; bucket++) {
      buckets.setInt(bucket, buckets.getInt(bucket) + buckets.getInt(bucket - 1));
    }
    for (int row = 0; row < bin.size(); row++) {
      int bucket = slots.getInt(row);
      int at = buckets.getInt(bucket);
      buckets.setInt(bucket, at + 1);
      order.setInt(at, row);
    }
    for (int at = 0; at < bin.size(); ) {
      at = writeGroup(at, buckets.getInt(slots.getInt(order.getInt(at))), out, written);
    }
    return written + bin.size();
  }

  /** Writes the rows of a bucket that share its first row's key; returns where the others start. */
  private int writeGroup(int start, int bucketEnd, Rows out, int offset) {
    int first = order.getInt(start);
    out.copy(offset + start, bin, first);
    int end = start + 1;
    for (int at = end; at < bucketEnd; at++) {
      int row = order.getInt(at);
      if (bin.agree(first, row, key.columns())) {
        order.setInt(at, order.getInt(end));
        out.copy(offset + end++, bin, row);
      }
    }
    return end;
  }

  @Override
  public void close() {
    bin.close();
    slots.close();
    buckets.close();
    order.close();
  }
}
