package org.accrete.base.table;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
 * key's group is. Rows go through every step a block at a time and column by column, in loops that
 * are short enough for the compiler to vectorise and for the processor to overlap their misses.
 */
public final class Grouping implements AutoCloseable {
  private static final int BLOCK_ROWS = 512;
  private static final int BIN_ROWS = 1 << 14;
  private static final int MAX_BIN_BITS = 10;

  private final int[] key;

  /** The columns that choose a row's bucket, and the others. */
  private final Key spread;

  private final Key rest;
  private final Rows dealt;
  private final int bucketBits;
  private final int binBits;
  private final int bucketsPerBin;

  /** A block of rows, with their hashes or buckets as one more column. */
  private final long[][] block;

  private final long[] hashes;
  private final long[] buckets;
  private final int[] places;

  /** The bin that is being finished, in the same columns as a block. */
  private final List<Span> bin = new ArrayList<>();

  private final Span bucketEnds;
  private final Repeats repeats;

  private Grouping(List<Type> types, List<Integer> keyColumns, int rows, Rows into, Memory memory) {
    List<Integer> all = IntStream.range(0, types.size()).boxed().toList();
    List<Integer> spreading = keyColumns.isEmpty() ? all : keyColumns;
    key = new Key(types, keyColumns).columns();
    spread = new Key(types, spreading);
    rest = new Key(types, all.stream().filter(column -> !spreading.contains(column)).toList());
    dealt = into;
    bucketBits = Key.bitsFor(rows);
    binBits = Math.min(Key.bitsFor(rows / BIN_ROWS), MAX_BIN_BITS);
    bucketsPerBin = 1 << (bucketBits - binBits);
    places = new int[Math.min(rows, BLOCK_ROWS)];
    hashes = new long[places.length];
    block = new long[types.size() + 1][places.length];
    buckets = block[types.size()];
    while (bin.size() < block.length) {
      bin.add(new Span(memory));
    }
    bucketEnds = new Span(memory);
    repeats = new Repeats(into, memory);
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
        grouping.fillBin(start, end, distinct);
        written += grouping.emptyBin(end - start, written);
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
      int count = Math.min(BLOCK_ROWS, rows.size() - first);
      spread.hashAll(rows, first, count, buckets, hashes);
      placeInBins(count, next);
    }
    for (int i = 0; i < next.length; i++) {
      next[i] = dealt.extend(next[i]);
    }
    for (int first = 0; first < rows.size(); first += BLOCK_ROWS) {
      int count = readAndHash(rows, first, rows.size());
      placeInBins(count, next);
      dealt.scatter(block, places, count, hashes);
    }
    return next;
  }

  private int readAndHash(Rows rows, int first, int end) {
    int count = Math.min(BLOCK_ROWS, end - first);
    rows.read(first, count, block);
    spread.hashAll(block, count, hashes);
    return count;
  }

  private void placeInBins(int count, int[] next) {
    for (int i = 0; i < count; i++) {
      places[i] = next[Key.bucket(hashes[i], binBits)]++;
    }
  }

  /** Copies a bin aside and counts its buckets. Repeats go to one more bucket, after the last. */
  private void fillBin(int start, int end, boolean distinct) {
    bin.forEach(column -> column.reserve(end - start));
    bucketEnds.clearInts(bucketsPerBin + 1);
    repeats.begin(start, distinct ? start : end);
    for (int first = start; first < end; first += BLOCK_ROWS) {
      int count = readAndHash(dealt, first, end);
      findBuckets(count);
      if (!distinct) {
        rest.extendAll(block, count, hashes);
        repeats.mark(first, hashes, count, buckets, bucketsPerBin);
      }
      placeInBuckets(count);
      for (int column = 0; column < block.length; column++) {
        bin.get(column).write(first - start, block[column], count);
      }
    }
  }

  private void findBuckets(int count) {
    for (int i = 0; i < count; i++) {
      buckets[i] = (hashes[i] >>> (Integer.SIZE - bucketBits)) & (bucketsPerBin - 1);
    }
  }

  private void placeInBuckets(int count) {
    for (int i = 0; i < count; i++) {
      places[i] = bucketEnds.increment((int) buckets[i]);
    }
  }

  /** Writes the bin back in order from {@code written} on, and says how many rows are to stay. */
  private int emptyBin(int rows, int written) {
    int size = startBuckets(written) - written;
    for (int first = 0; first < rows; first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rows - first);
      for (int column = 0; column < block.length; column++) {
        bin.get(column).read(first, count, block[column]);
      }
      placeInBuckets(count);
      dealt.scatter(block, places, count, hashes);
    }
    separateKeys(written);
    return size;
  }

  /** Turns each bucket's count into its first row, and returns the first row of the repeats. */
  private int startBuckets(int firstRow) {
    int next = firstRow;
    for (int bucket = 0; bucket < bucketsPerBin; bucket++) {
      int rows = bucketEnds.getInt(bucket);
      bucketEnds.setInt(bucket, next);
      next += rows;
    }
    bucketEnds.setInt(bucketsPerBin, next);
    return next;
  }

  private void separateKeys(int firstRow) {
    for (int bucket = 0, start = firstRow; bucket < bucketsPerBin; bucket++) {
      int end = bucketEnds.getInt(bucket);
      // It takes three rows for one key to come between the rows of another.
      while (end - start >= 3) {
        start = gatherFirstKey(start, end);
      }
      start = end;
    }
  }

  /** Moves the rows that share the first one's key to the front; returns where the others start. */
  private int gatherFirstKey(int start, int end) {
    int others = end;
    for (int column : key) {
      others = dealt.endOfRun(column, start, others);
    }
    for (int row = others + 1; row < end; row++) {
      if (dealt.agree(start, row, key)) {
        dealt.swap(others++, row);
      }
    }
    return others;
  }

  @Override
  public void close() {
    bin.forEach(Span::close);
    bucketEnds.close();
    repeats.close();
  }
}
