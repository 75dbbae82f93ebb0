package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.columns.Hashing;
import org.accrete.core.table.KeyColumns;
import java.util.List;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.columns.SelectionVectors;
import java.util.stream.Stream;
/**
 * A total for each group, in hash tables that are each small enough for the processor's cache of
 * address translations. On a virtual machine a miss in that cache costs more than all the rest of a
 * row's work. So once the groups are many they are split into bins, and rows wait until there are
 * enough for one bin to be worth its turn.
 */
final class GroupTotals implements AutoCloseable {
  

  private static final int VECTORS_PER_TURN = 4;

  private final ScratchBuffers scratch;
  private final int width;
  private final int binBits;

  /** The rows that are being added: a group's columns, and then an amount. */
  private final long[][] vector;

  private final int[] places;
  private final int[] found;

  /** For each bin in turn, room for the rows that wait. They have an amount only if it varies. */
  private final NativeArray waiting;

  private final int waitingWidth;
  private final int[] waitingRows;
  private final int turnRows;

  /** The longs from one bin's waiting rows to the next's. */
  private final int binLongs;

  private List<Bin> bins;

  private final class Bin implements AutoCloseable {
    final Rows totals = new Rows(scratch.memory, width + 1);
    final RowHashIndex index = new RowHashIndex(totals, width, scratch);

    void add(long[][] groups, long[] amounts, int count) {
      index.findOrAdd(groups, count, found);
      totals.add(width, found, amounts, count);
    }

    @Override
    public void close() {
      totals.close();
      index.close();
    }
  }

  /** For groups of so many columns. Unless it is {@code weighted}, every amount is 1. */
  GroupTotals(int width, boolean weighted, ScratchBuffers scratch) {
    this.scratch = scratch;
    this.width = width;
    binBits = Math.max(1, KeyColumns.bitsFor(scratch.vectorRows) - 3);
    vector = new long[width + 1][scratch.vectorRows];
    Arrays.fill(vector[width], 1);
    places = new int[scratch.vectorRows];
    found = new int[scratch.vectorRows];
    waiting = new NativeArray(scratch.memory);
    waitingWidth = weighted ? width + 1 : width;
    waitingRows = new int[1 << binBits];
    turnRows = VECTORS_PER_TURN * scratch.vectorRows;
    // With an odd number of cache lines, the bins do not compete for the same sets of the cache.
    binLongs = (turnRows + scratch.vectorRows) * waitingWidth | Long.BYTES;
    bins = List.of(new Bin());
  }

  /** Adds at most a vector of rows. If it is weighted, their amounts follow the group's columns. */
  void add(long[][] columns, int count) {
    if (bins.size() == 1) {
      bins.getFirst().add(columns, waitingWidth > width ? columns[width] : vector[width], count);
      if (bins.getFirst().totals.size() > waitingRows.length * turnRows / 2) {
        split();
      }
      return;
    }
    chooseBins(columns, count);
    boolean anyIsDue = reserve(count);
    for (int column = 0; column < waitingWidth; column++) {
      waiting.scatter(places, column, columns[column], count);
    }
    for (int bin = 0; anyIsDue && bin < bins.size(); bin++) {
      if (waitingRows[bin] >= turnRows) {
        takeTurn(bin);
      }
    }
  }

  private void chooseBins(long[][] columns, int count) {
    long[] hashes = scratch.hashes;
    Arrays.fill(hashes, 0, count, Hashing.SEED);
    for (int column = 0; column < width; column++) {
      Hashing.extendAll(hashes, columns[column], -1, count);
    }
    for (int row = 0; row < count; row++) {
      places[row] = (int) (hashes[row] >>> -binBits);
    }
  }

  /** Turns each row's bin into its place there, and says whether some bin's turn has come. */
  private boolean reserve(int count) {
    int most = 0;
    for (int row = 0; row < count; row++) {
      int before = waitingRows[places[row]]++;
      places[row] = places[row] * binLongs + before * waitingWidth;
      most = Math.max(most, before);
    }
    return most + 1 >= turnRows;
  }

  private void takeTurn(int bin) {
    for (int first = 0; first < waitingRows[bin]; first += found.length) {
      int count = Math.min(found.length, waitingRows[bin] - first);
      for (int column = 0; column < waitingWidth; column++) {
        int start = bin * binLongs + first * waitingWidth + column;
        waiting.readEvery(waitingWidth, start, count, vector[column]);
      }
      bins.get(bin).add(vector, vector[width], count);
    }
    waitingRows[bin] = 0;
  }

  private void split() {
    try (Bin whole = bins.getFirst()) {
      bins = Stream.generate(Bin::new).limit(waitingRows.length).toList();
      waiting.reserve(Math.multiplyExact(bins.size(), binLongs));
      long[][] block = new long[width + 1][found.length];
      int[] order = new int[found.length];
      int[] ends = new int[bins.size()];
      for (int first = 0; first < whole.totals.size(); first += found.length) {
        int count = Math.min(found.length, whole.totals.size() - first);
        whole.totals.read(first, count, block);
        chooseBins(block, count);
        SelectionVectors.sort(places, count, order, ends);
        for (int bin = 0, start = 0; bin < ends.length; start = ends[bin++]) {
          int[] chosen = Arrays.copyOfRange(order, start, ends[bin]);
          SelectionVectors.gather(block, chosen, chosen.length, vector);
          bins.get(bin).add(vector, vector[width], chosen.length);
        }
      }
    }
  }

  /** With the hash tables half full, and without the room for rows that wait. */
  long bytes() {
    return bins.stream().mapToLong(bin -> bin.totals.size() * (width + 2L) * Long.BYTES).sum();
  }

  /** Lists of each group's columns and its total. Nothing may be added afterwards. */
  List<RowList> finish() {
    for (int bin = 0; bin < bins.size(); bin++) {
      takeTurn(bin);
      bins.get(bin).index.close();
    }
    return bins.stream().<RowList>map(bin -> bin.totals).toList();
  }

  @Override
  public void close() {
    bins.forEach(Bin::close);
    waiting.close();
  }
}
