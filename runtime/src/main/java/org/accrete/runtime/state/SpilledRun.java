package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.env.FutureLists;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.TableFile;
import org.jspecify.annotations.Nullable;

/**
 * A run of facts and their stamps, which may still be being written.
 *
 * <p>A rewind cannot change a run, so it <em>voids</em> the stamps after its point. A {@link
 * RunScan} then hands those facts back to the memtable, where they are pending again.
 */
final class SpilledRun implements AutoCloseable {
  /**
   * What a checkpoint says of a run.
   *
   * @param level how many merges its facts have been through
   */
  record Entry(int number, int level, int rows, RunScan scan) {
    void write(ByteSink out) {
      scan.write(out.putInt(number).putInt(level).putInt(rows));
    }

    static Entry read(ByteBuffer in) {
      return new Entry(in.getInt(), in.getInt(), in.getInt(), RunScan.read(in));
    }
  }

  private static final int PASSES = 8;

  final int number;
  final int level;
  final CompletableFuture<StoredRun> stored;
  private final RunFlusher flusher;
  private final LongUnaryOperator ranks;
  private final boolean ranked;
  private @Nullable CompletableFuture<KeyFilter> filter;
  private @Nullable TableFile file;
  private int rows;
  private RunScan scan;

  /** The entry may overstate the rows of a run that is still being written. */
  SpilledRun(
      Entry entry, CompletableFuture<StoredRun> stored, FactSchema schema, RunFlusher flusher) {
    ranks = schema.ranks();
    ranked = schema.hasValue();
    this.stored = stored;
    this.flusher = flusher;
    number = entry.number();
    level = entry.level();
    rows = entry.rows();
    restore(entry);
  }

  /** Has another thread build its filter, unless that has begun. */
  void requestFilter() {
    if (filter == null) {
      RunContext context = flusher.context();
      filter =
          stored.thenApplyAsync(
              run -> KeyFilter.of(run.open(context), context.memory().cold()), flusher.compute());
    }
  }

  Entry entry() {
    return new Entry(number, level, rows, scan);
  }

  void restore(Entry later) {
    scan = later.scan();
  }

  int rows() {
    return rows;
  }

  long bytes() {
    return file == null ? 0 : file.bytes();
  }

  /** It is 0 only if no fact is pending here. */
  int unscanned() {
    return Math.min(scan.unscanned(), Math.max(1, rows));
  }

  /** Whether it is written, and has any filter that was requested. Throws what made either fail. */
  boolean isReady() {
    CompletableFuture<?> last = filter == null ? stored : filter;
    if (!last.isDone()) {
      return false;
    }
    FutureLists.resultOf(last);
    file();
    return true;
  }

  /** Only once it has been written. */
  private TableFile file() {
    if (file == null) {
      file = stored.resultNow().open(flusher.context());
      rows = file.rows();
    }
    return file;
  }

  /** Only once it has been written. */
  void dropKnown(ArrivingRows arriving) {
    arriving.dropKnownTo(file(), filter != null && isReady() ? filter.resultNow() : null);
  }

  /** Says whether that may have voided a stamp. */
  boolean rewind(int point) {
    if (point >= scan.validUpTo()) {
      return false;
    }
    scan = RunScan.of(point, true);
    return true;
  }

  /** About the rank of the facts that the scan would hand back now. */
  long nextRank(ScratchBuffers scratch) {
    beginPassIfDue(scratch);
    return scan.mostRank() == Long.MAX_VALUE ? scan.leastRank() : scan.mostRank();
  }

  private void beginPassIfDue(ScratchBuffers scratch) {
    if (scan.isBetweenPasses()) {
      scan = scan.beginPass(ranked ? sampledRank(scratch) : Long.MAX_VALUE, rows);
    }
  }

  /** The rank up to which about a pass's share of the rows are pending. */
  private long sampledRank(ScratchBuffers scratch) {
    TableFile run = file();
    int count = Math.min(rows, scratch.vectorRows);
    int[] sample = IntStream.range(0, count).map(i -> (int) ((long) i * rows / count)).toArray();
    long[] stamps = new long[count];
    long[] values = new long[count];
    run.gather(run.schema().width() - 1, sample, count, stamps);
    run.gather(run.schema().width() - 2, sample, count, values);
    long[] pending =
        IntStream.range(0, count)
            .filter(i -> scan.isPending(sample[i], stamps[i], ranks.applyAsLong(values[i])))
            .mapToLong(i -> ranks.applyAsLong(values[i]))
            .sorted()
            .toArray();
    return pending.length == 0
        ? Long.MAX_VALUE
        : pending[Math.min(count / PASSES, pending.length - 1)];
  }

  /** Scans at most a vector for pending facts, and says how many rows that was. */
  int scan(ScratchBuffers scratch, RowList.Sink pending) {
    beginPassIfDue(scratch);
    long mostRank = scan.mostRank();
    int width = file().schema().width() - 1;
    int count = Math.min(scratch.vectorRows, scan.unscanned());
    int first = scan.unscanned() - count;
    long[][] columns = scratch.columns(width + 1);
    for (int column = 0; count > 0 && column <= width; column++) {
      file().read(column, first, count, columns[column]);
    }
    int found = 0;
    for (int i = 0; i < count; i++) {
      long rank = ranks.applyAsLong(columns[width - 1][i]);
      scratch.chosen[found] = i;
      found += rank <= mostRank && scan.isPending(first + i, columns[width][i], rank) ? 1 : 0;
    }
    for (int column = 0; column < width; column++) {
      SelectionVectors.compact(columns[column], 0, scratch.chosen, found);
    }
    pending.add(columns, found);
    scan = scan.advanceTo(first);
    return Math.max(1, count);
  }

  @Override
  public void close() {
    if (filter != null) {
      var _ = filter.thenAccept(KeyFilter::close);
    }
  }
}
