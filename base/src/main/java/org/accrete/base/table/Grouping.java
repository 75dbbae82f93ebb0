package org.accrete.base.table;

import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Rows;
import org.accrete.base.memory.Span;

/**
 * Puts rows in a table's order: no repeats, equal keys together, keys in order of {@link
 * Key#bucket}.
 *
 * <p>One pass deals the rows into bins that fit the processor's cache. Each bin is then finished on
 * its own with a hash table and a counting sort, so no comparison sort is needed however large a
 * key's group is.
 */
public final class Grouping implements AutoCloseable {
  private static final int BLOCK_ROWS = 512;
  private static final int BIN_ROWS = 1 << 14;
  private static final int MAX_BIN_BITS = 10;
  private static final int REPEAT = -1;

  private final Key key;
  private final Key wholeRow;
  private final Key spread;
  private final Rows dealt;
  private final int bucketBits;
  private final int binBits;
  private final int bucketsPerBin;
  private final long[] values;
  private final long[] hashes;
  private final Rows bin;
  private final Span slots;
  private final Span bucketOfRow;
  private final Span bucketEnds;

  private Grouping(List<Type> types, List<Integer> keyColumns, int rows, Rows into, Memory memory) {
    key = new Key(types, keyColumns);
    wholeRow = Key.leading(types, types.size());
    spread = keyColumns.isEmpty() ? wholeRow : key;
    dealt = into;
    bucketBits = Key.bitsFor(rows);
    binBits = Math.min(Key.bitsFor(rows / BIN_ROWS), MAX_BIN_BITS);
    bucketsPerBin = 1 << (bucketBits - binBits);
    values = new long[Math.min(rows, BLOCK_ROWS)];
    hashes = new long[values.length];
    bin = new Rows(memory, types.size());
    slots = new Span(memory);
    bucketOfRow = new Span(memory);
    bucketEnds = new Span(memory);
  }

  /**
   * Returns a grouped copy of the rows, which the caller must close.
   *
   * @param distinct whether the rows are known to have no repeats
   */
  public static Rows of(
      Rows rows, List<Type> types, List<Integer> key, boolean distinct, Memory memory) {
    Rows grouped = new Rows(memory, rows.width());
    try (Grouping grouping = new Grouping(types, key, rows.size(), grouped, memory)) {
      int written = 0;
      int start = 0;
      for (int end : grouping.deal(rows)) {
        grouping.findBuckets(start, end);
        if (!distinct) {
          grouping.markRepeats(start, end);
        }
        grouping.sortIntoBin(start, end);
        written = grouping.emptyBin(written);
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
  private int[] deal(Rows rows) {
    int[] next = new int[1 << binBits];
    for (int first = 0; first < rows.size(); first += BLOCK_ROWS) {
      countBlock(hashBlock(spread, rows, first, rows.size()), next);
    }
    for (int i = 0; i < next.length; i++) {
      next[i] = dealt.extend(next[i]);
    }
    for (int first = 0; first < rows.size(); first += BLOCK_ROWS) {
      dealBlock(rows, first, hashBlock(spread, rows, first, rows.size()), next);
    }
    return next;
  }

  private void countBlock(int count, int[] sizes) {
    for (int i = 0; i < count; i++) {
      sizes[Key.bucket(hashes[i], binBits)]++;
    }
  }

  private void dealBlock(Rows rows, int first, int count, int[] next) {
    for (int i = 0; i < count; i++) {
      dealt.copy(next[Key.bucket(hashes[i], binBits)]++, rows, first + i);
    }
  }

  private void findBuckets(int start, int end) {
    bucketOfRow.reserveInts(end - start);
    for (int first = start; first < end; first += BLOCK_ROWS) {
      int count = hashBlock(spread, dealt, first, end);
      for (int i = 0; i < count; i++) {
        bucketOfRow.setInt(
            first - start + i, Key.bucket(hashes[i], bucketBits) & (bucketsPerBin - 1));
      }
    }
  }

  /** A slot holds a row's place in the bin plus one, under the spare bits of its hash. */
  private void markRepeats(int start, int end) {
    int mask = (1 << Math.min(30, Key.bitsFor(end - start) + 2)) - 1;
    slots.clearInts(mask + 1);
    for (int first = start; first < end; first += BLOCK_ROWS) {
      int count = hashBlock(wholeRow, dealt, first, end);
      for (int i = 0; i < count; i++) {
        // Where the key is the whole row, bits of both halves are alike throughout a bin.
        markIfRepeat(start, first - start + i, (int) (hashes[i] ^ (hashes[i] >>> 20)), mask);
      }
    }
  }

  private void markIfRepeat(int start, int row, int hash, int mask) {
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int entry = slots.getInt(slot);
      if (entry == 0) {
        slots.setInt(slot, (hash & ~mask) | (row + 1));
        return;
      } else if (((entry ^ hash) & ~mask) == 0
          && dealt.agree(start + row, start + (entry & mask) - 1, wholeRow.columns())) {
        bucketOfRow.setInt(row, REPEAT);
        return;
      }
    }
  }

  private void sortIntoBin(int start, int end) {
    bucketEnds.clearInts(bucketsPerBin);
    for (int row = 0; row < end - start; row++) {
      if (bucketOfRow.getInt(row) != REPEAT) {
        bucketEnds.increment(bucketOfRow.getInt(row));
      }
    }
    int size = 0;
    for (int bucket = 0; bucket < bucketsPerBin; bucket++) {
      int rows = bucketEnds.getInt(bucket);
      bucketEnds.setInt(bucket, size);
      size += rows;
    }
    bin.truncate(0);
    bin.extend(size);
    for (int row = 0; row < end - start; row++) {
      if (bucketOfRow.getInt(row) != REPEAT) {
        bin.copy(bucketEnds.increment(bucketOfRow.getInt(row)), dealt, start + row);
      }
    }
  }

  /** Writes the bin back from {@code written} on, and returns where it ends. */
  private int emptyBin(int written) {
    for (int row = 0; row < bin.size(); row++) {
      dealt.copy(written + row, bin, row);
    }
    for (int bucket = 0, start = 0; bucket < bucketsPerBin; bucket++) {
      int end = bucketEnds.getInt(bucket);
      // It takes three rows for one key to come between the rows of another.
      while (end - start >= 3) {
        start = gatherFirstKey(written + start, written + end) - written;
      }
      start = end;
    }
    return written + bin.size();
  }

  /** Moves the rows that share the first one's key to the front; returns where the others start. */
  private int gatherFirstKey(int start, int end) {
    int others = start + 1;
    for (int row = others; row < end; row++) {
      if (dealt.agree(start, row, key.columns())) {
        if (others < row) {
          bin.copy(0, dealt, others);
          dealt.copy(others, dealt, row);
          dealt.copy(row, bin, 0);
        }
        others++;
      }
    }
    return others;
  }

  private int hashBlock(Key columns, Rows rows, int first, int end) {
    int count = Math.min(BLOCK_ROWS, end - first);
    columns.hashAll(rows, first, count, values, hashes);
    return count;
  }

  @Override
  public void close() {
    bin.close();
    slots.close();
    bucketOfRow.close();
    bucketEnds.close();
  }
}
