package org.accrete.core.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;

/**
 * Rows that are only kept to be grouped. Whenever enough have arrived, and while they are still in
 * the processor's cache, they are sorted into bins by their keys' hashes and packed as a {@link
 * BinnedRun}.
 *
 * <p>Rows that are not yet in a {@linkplain #sortedRows sorted run} change places among themselves.
 */
public final class SortedRunBuffer implements RowList, AutoCloseable {
  /** The longest run, and the best for speed. */
  public static final int RUN_ROWS = 1 << 15;

  private final int width;
  private final int runRows;
  private final KeyColumns bucketKey;
  private final Memory memory;
  private final List<BinnedRun> runs = new ArrayList<>();
  private final CountingSortBuffer unsorted;
  private List<ValueRange> bounds = List.of();
  private long[] bins = new long[0];
  private int sortedRows;
  private long runBytes;

  public SortedRunBuffer(List<Type> types, List<Integer> key, int runRows, Memory memory) {
    this.runRows = Math.min(runRows, RUN_ROWS);
    this.memory = memory;
    width = types.size();
    bucketKey = KeyColumns.orWholeRow(types, key);
    unsorted = new CountingSortBuffer(width, memory);
  }

  @Override
  public int size() {
    return sortedRows + unsorted.size();
  }

  /** How many rows, from the first on, will keep their numbers. */
  public int sortedRows() {
    return sortedRows;
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public long bytes() {
    return runBytes + (long) unsorted.size() * width * Long.BYTES;
  }

  /** Adds {@code columns[..][0..count)}. */
  public void append(long[][] columns, int count) {
    if (count > Rows.MAX_ROWS - size()) {
      throw MemoryExhausted.ofRows();
    }
    findBins(columns, count);
    for (int done = 0, part; done < count; done += part) {
      if (unsorted.size() == 0) {
        unsorted.clear(1 << BinnedRun.BIN_BITS);
        bounds = Stream.generate(ValueRange::new).limit(width).toList();
      }
      part = Math.min(count - done, runRows - unsorted.size());
      unsorted.reserve(1 << KeyColumns.bitsFor(unsorted.size() + part));
      unsorted.add(columns, done, part);
      unsorted.assign(bins, done, part);
      for (int column = 0; column < width; column++) {
        bounds.get(column).widen(columns[column], done, done + part);
      }
      if (unsorted.size() == runRows) {
        flushRun();
      }
    }
  }

  private void findBins(long[][] columns, int count) {
    if (bins.length < count) {
      bins = new long[count];
    }
    bucketKey.hashAll(columns, count, bins);
    KeyColumns.bucketAll(bins, count, BinnedRun.BIN_BITS, BinnedRun.BIN_BITS, bins);
  }

  /** Makes a run of the unsorted rows. If it is a short one, nothing more may be added. */
  void flushRun() {
    if (unsorted.size() > 0) {
      unsorted.sort();
      replaceUnsorted(new BinnedRun(unsorted, bounds, memory));
    }
  }

  /** Adds a run that holds all the unsorted rows, and perhaps more. */
  void replaceUnsorted(BinnedRun run) {
    runs.add(run);
    runBytes += run.bytes.size();
    sortedRows += run.rows();
    unsorted.clear(0);
  }

  int runRows() {
    return runRows;
  }

  List<BinnedRun> runs() {
    return runs;
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    Objects.checkFromIndexSize(firstRow, count, size());
    int done = 0;
    for (int row = firstRow; done < count && row < sortedRows; row = firstRow + done) {
      int part = Math.min(count - done, runRows - row % runRows);
      runs.get(row / runRows).read(column, row % runRows, part, out, done);
      done += part;
    }
    if (done < count) {
      unsorted.read(column, firstRow + done - sortedRows, count - done, out, done);
    }
  }

  /** Frees the memory and leaves no rows. */
  @Override
  public void close() {
    runs.forEach(run -> memory.free(run.bytes));
    runs.clear();
    unsorted.close();
    sortedRows = 0;
    runBytes = 0;
  }
}
