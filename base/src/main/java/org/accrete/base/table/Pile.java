package org.accrete.base.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.MemoryExhausted;
import org.accrete.base.memory.RowList;
import org.accrete.base.memory.Rows;

/**
 * Rows that are only kept to be grouped. Whenever enough have arrived, and while they are still in
 * the processor's cache, they are sorted into bins by their keys' hashes and packed as a {@link
 * Run}. So {@link Grouping} finds each bin in a few long pieces, and no row is copied to deal it.
 *
 * <p>Rows that are not yet {@linkplain #settled settled} change places among themselves.
 */
public final class Pile implements RowList, AutoCloseable {
  /** The longest run, and the best for speed. */
  public static final int RUN_ROWS = 1 << 15;

  private final int width;
  private final int runRows;
  private final Key spread;
  private final Memory memory;
  private final List<Run> runs = new ArrayList<>();
  private final Tray loose;
  private List<Bounds> bounds = List.of();
  private long[] bins = new long[0];
  private int settled;
  private long runBytes;

  public Pile(List<Type> types, List<Integer> key, int runRows, Memory memory) {
    this.runRows = Math.min(runRows, RUN_ROWS);
    this.memory = memory;
    width = types.size();
    spread = Key.orWholeRow(types, key);
    loose = new Tray(width, memory);
  }

  @Override
  public int size() {
    return settled + loose.size();
  }

  /** How many rows, from the first on, will keep their numbers. */
  public int settled() {
    return settled;
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public long bytes() {
    return runBytes + (long) loose.size() * width * Long.BYTES;
  }

  /** Adds {@code columns[..][0..count)}. */
  public void append(long[][] columns, int count) {
    if (count > Rows.MAX_ROWS - size()) {
      throw MemoryExhausted.ofRows();
    }
    findBins(columns, count);
    for (int done = 0, part; done < count; done += part) {
      if (loose.size() == 0) {
        loose.clear(1 << Run.BIN_BITS);
        bounds = Stream.generate(Bounds::new).limit(width).toList();
      }
      part = Math.min(count - done, runRows - loose.size());
      loose.reserve(1 << Key.bitsFor(loose.size() + part));
      loose.add(columns, done, part);
      loose.assign(bins, done, part);
      for (int column = 0; column < width; column++) {
        bounds.get(column).widen(columns[column], done, part);
      }
      if (loose.size() == runRows) {
        settle();
      }
    }
  }

  private void findBins(long[][] columns, int count) {
    if (bins.length < count) {
      bins = new long[count];
    }
    spread.hashAll(columns, count, bins);
    Key.bucketAll(bins, count, Run.BIN_BITS, Run.BIN_BITS, bins);
  }

  /** Makes a run of the loose rows. If it is a short one, nothing more may be added. */
  void settle() {
    if (loose.size() > 0) {
      loose.sort();
      runs.add(new Run(loose, bounds, memory));
      runBytes += runs.getLast().bytes.byteSize();
      settled += loose.size();
      loose.clear(0);
    }
  }

  List<Run> runs() {
    return runs;
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    Objects.checkFromIndexSize(firstRow, count, size());
    int done = 0;
    for (int row = firstRow; done < count && row < settled; row = firstRow + done) {
      int part = Math.min(count - done, runRows - row % runRows);
      runs.get(row / runRows).read(column, row % runRows, part, out, done);
      done += part;
    }
    if (done < count) {
      loose.read(column, firstRow + done - settled, count - done, out, done);
    }
  }

  /** Frees the memory and leaves no rows. */
  @Override
  public void close() {
    runs.forEach(run -> memory.free(run.bytes));
    runs.clear();
    loose.close();
    settled = 0;
    runBytes = 0;
  }
}
