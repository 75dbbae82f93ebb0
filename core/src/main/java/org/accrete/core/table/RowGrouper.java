package org.accrete.core.table;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.RowList;
import org.accrete.core.query.Cancellation;

/**
 * Puts rows in a table's order: no repeats, equal keys together, keys in order of {@link
 * KeyColumns#bucket}.
 *
 * <p>A {@link SortedRunBuffer} has the rows in bins that fit the processor's cache. Each bin is
 * finished on its own with a hash table and a counting sort, so no comparison sort is needed
 * however large a key's group is, and is handed on while it is still in the cache.
 */
public final class RowGrouper implements AutoCloseable {
  private static final int BIN_ROWS = 1 << 14;

  private final int[] key;
  private final boolean distinct;

  /** The columns that choose a row's bucket. */
  private final KeyColumns bucketKey;

  private final int binBits;
  private final CountingSortBuffer bin;
  private final DuplicateFinder duplicates;
  private final long[][] block;
  private final long[] hashes;
  private final long[] buckets;

  /** The bin has {@code 2^bucketBits} buckets, and after them one for repeats. */
  private final int bucketBits;

  private RowGrouper(
      List<Type> types, List<Integer> key, boolean distinct, int rows, Memory memory) {
    this.key = new KeyColumns(types, key).columns();
    this.distinct = distinct;
    bucketKey = KeyColumns.orWholeRow(types, key);
    binBits =
        rows <= SortedRunBuffer.RUN_ROWS
            ? 0
            : Math.min(KeyColumns.bitsFor(rows / BIN_ROWS), BinnedRun.BIN_BITS);
    bucketBits = KeyColumns.bitsFor(rows) - binBits;
    bin = new CountingSortBuffer(types.size(), memory);
    duplicates = new DuplicateFinder(bin, types.size(), memory);
    hashes = new long[Math.min(rows, RowList.BLOCK_ROWS)];
    buckets = new long[hashes.length];
    block = new long[types.size()][hashes.length];
  }

  /**
   * Hands the rows to the sink in order. They are only read.
   *
   * @param rows if a {@link SortedRunBuffer}, one with this key
   * @param distinct whether the rows are known to have no repeats
   */
  public static void of(
      RowList rows,
      List<Type> types,
      List<Integer> key,
      boolean distinct,
      Memory memory,
      RowList.Sink sink) {
    try (RowGrouper grouper = new RowGrouper(types, key, distinct, rows.size(), memory);
        SortedRunBuffer remainder =
            new SortedRunBuffer(types, key, SortedRunBuffer.RUN_ROWS, memory)) {
      List<BinnedRun> runs =
          new ArrayList<>(rows instanceof SortedRunBuffer buffer ? buffer.runs() : List.of());
      if (runs.isEmpty() && grouper.binBits == 0) {
        grouper.beginBin(rows.size());
        rows.forEachBlock(0, grouper::addToBin);
        grouper.emptyBin(sink);
        return;
      }
      rows.forEachBlock(
          rows instanceof SortedRunBuffer buffer ? buffer.sortedRows() : 0,
          (columns, count) -> {
            Cancellation.check();
            remainder.append(columns, count);
          });
      remainder.flushRun();
      runs.addAll(remainder.runs());
      int step = 1 << (BinnedRun.BIN_BITS - grouper.binBits);
      for (int first = 0; first < 1 << BinnedRun.BIN_BITS; first += step) {
        grouper.fillBin(runs, first, first + step);
        grouper.emptyBin(sink);
      }
    }
  }

  /** One bin here is several of the runs' when the rows are few. */
  private void fillBin(List<BinnedRun> runs, int firstBin, int endBin) {
    int rows = 0;
    for (BinnedRun run : runs) {
      int count = run.start(endBin) - run.start(firstBin);
      run.prefetch(run.start(firstBin), count);
      rows += count;
    }
    beginBin(rows);
    int filled = 0;
    for (BinnedRun run : runs) {
      for (int row = run.start(firstBin), count; row < run.start(endBin); row += count) {
        count = Math.min(run.start(endBin) - row, hashes.length - filled);
        for (int column = 0; column < block.length; column++) {
          run.read(column, row, count, block[column], filled);
        }
        filled += count;
        if (filled == hashes.length) {
          addToBin(block, filled);
          filled = 0;
        }
      }
    }
    addToBin(block, filled);
  }

  private void beginBin(int rows) {
    bin.clear((1 << bucketBits) + 1);
    bin.reserve(rows);
    duplicates.clear(distinct ? 0 : rows);
  }

  private void addToBin(long[][] columns, int count) {
    Cancellation.check();
    bin.add(columns, 0, count);
    bucketKey.hashAll(columns, count, hashes);
    KeyColumns.bucketAll(hashes, count, binBits + bucketBits, bucketBits, buckets);
    if (!distinct) {
      SecretHash.ofRows(columns, block.length, count, hashes);
      duplicates.mark(hashes, count, buckets, 1 << bucketBits);
    }
    bin.assign(buckets, 0, count);
  }

  private void emptyBin(RowList.Sink sink) {
    bin.sort();
    separateKeys();
    int rows = bin.end((1 << bucketBits) - 1);
    for (int first = 0; first < rows; first += hashes.length) {
      int count = Math.min(hashes.length, rows - first);
      for (int column = 0; column < block.length; column++) {
        bin.readSorted(column, first, count, block[column]);
      }
      sink.add(block, count);
    }
  }

  private void separateKeys() {
    for (int bucket = 0, start = 0; bucket < 1 << bucketBits; bucket++) {
      int end = bin.end(bucket);
      // It takes three rows for one key to come between the rows of another.
      for (int keys = 1; end - start >= 3; keys++) {
        KeyColumns.checkBucket(keys);
        start = gatherFirstKey(start, end);
      }
      start = end;
    }
  }

  /** Moves the rows that share the first one's key to the front; returns where the others start. */
  private int gatherFirstKey(int start, int end) {
    int others = end;
    for (int column : key) {
      others = bin.endOfAlike(column, start, others);
    }
    for (int place = others + 1; place < end; place++) {
      if (bin.agree(bin.rowAt(start), bin.rowAt(place), key)) {
        bin.swap(others++, place);
      }
    }
    return others;
  }

  @Override
  public void close() {
    bin.close();
    duplicates.close();
  }
}
