package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Rows;
import org.accrete.core.table.KeyColumns;

/**
 * Gathers rows, and gives them back in passes, each nearly in the order of their keys' hashes. That
 * is the order of an index and of the state beside it, so a pass meets each page once and in turn.
 * In arrival order every row would miss the processor's table of pages several times.
 */
final class HashOrderedBuffer implements AutoCloseable {
  private static final int ROWS_PER_BIN = 16;

  /** Scattering to more places at once would itself miss the cache. */
  private static final int MOST_BINS = 2048;

  private final KeyColumns key;
  private final int width;
  private final ScratchBuffers scratch;

  /** Each row is followed by the high half of its hash. */
  private final Rows arrived;

  private final Rows pass;
  private final long[][] withHashes;
  private int position;
  private long leastHash = Long.MAX_VALUE;
  private long greatestHash;

  HashOrderedBuffer(List<Type> types, int keyWidth, ScratchBuffers scratch) {
    this.scratch = scratch;
    key = KeyColumns.leading(types, keyWidth);
    width = types.size();
    arrived = new Rows(scratch.memory, width + 1);
    pass = new Rows(scratch.memory, width);
    withHashes = new long[width + 1][];
    withHashes[width] = scratch.hashes;
  }

  int size() {
    return arrived.size() + pass.size() - position;
  }

  boolean isInPass() {
    return position < pass.size();
  }

  void add(long[][] columns, int count) {
    long[] hashes = scratch.hashes;
    key.hashAll(columns, count, hashes);
    long least = leastHash;
    long greatest = greatestHash;
    for (int i = 0; i < count; i++) {
      hashes[i] >>>= Integer.SIZE;
      least = Math.min(least, hashes[i]);
      greatest = Math.max(greatest, hashes[i]);
    }
    leastHash = least;
    greatestHash = greatest;
    System.arraycopy(columns, 0, withHashes, 0, width);
    arrived.append(withHashes, count);
  }

  /** Removes at most a vector of rows, and says how many. */
  int take(long[][] columns) {
    if (!isInPass()) {
      beginPass();
    }
    int count = Math.min(scratch.vectorRows, pass.size() - position);
    pass.read(position, count, columns);
    position += count;
    return count;
  }

  /** A counting sort of all that has arrived. */
  private void beginPass() {
    int rows = arrived.size();
    int bins = Math.clamp(rows / ROWS_PER_BIN, 1, MOST_BINS);
    int[] starts = new int[bins + 1];
    int[] places = scratch.rows;
    for (int first = 0; first < rows; first += scratch.vectorRows) {
      for (int i = 0, count = readBins(first, bins, places); i < count; i++) {
        starts[places[i] + 1]++;
      }
    }
    for (int bin = 0; bin < bins; bin++) {
      starts[bin + 1] += starts[bin];
    }
    position = 0;
    pass.truncate(0);
    pass.extend(rows);
    for (int first = 0; first < rows; first += scratch.vectorRows) {
      int count = readBins(first, bins, places);
      for (int i = 0; i < count; i++) {
        places[i] = starts[places[i]]++;
      }
      scatter(first, count, places);
    }
    arrived.truncate(0);
  }

  private int readBins(int first, int bins, int[] out) {
    int count = Math.min(scratch.vectorRows, arrived.size() - first);
    long[] hashes = scratch.hashes;
    arrived.read(width, first, count, hashes);
    long scale = ((long) bins << Integer.SIZE) / (greatestHash - leastHash + 1);
    for (int i = 0; i < count; i++) {
      out[i] = (int) (((hashes[i] - leastHash) * scale) >>> Integer.SIZE);
    }
    return count;
  }

  private void scatter(int first, int count, int[] places) {
    long[] values = scratch.values;
    for (int column = 0; column < width; column++) {
      arrived.read(column, first, count, values);
      for (int i = 0; i < count; i++) {
        pass.set(places[i], column, values[i]);
      }
    }
  }

  @Override
  public void close() {
    arrived.close();
    pass.close();
  }
}
