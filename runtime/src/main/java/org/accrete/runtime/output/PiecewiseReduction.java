package org.accrete.runtime.output;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store;
import org.accrete.core.query.Cancellation;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunWriter;
import org.accrete.runtime.recovery.SealEntry.Piece;
import org.accrete.runtime.state.StoredRun;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a partition's groups. If that takes long, it also writes their results as {@link Piece}s,
 * and whoever takes the partition over reads those instead of working them out.
 *
 * <p>The output does not depend on how the pieces were cut, so a part is the same byte for byte.
 */
final class PiecewiseReduction implements AutoCloseable {
  /** The time for which a piece's groups are reduced. The first such span is not saved. */
  static final long PIECE_NANOS = 4_000_000_000L;

  /** Where the pieces of one partition are kept. */
  interface Pieces {
    long nanos();

    Map<Piece, StoredRun> inherited(Store store);

    /** Writes the contents on this thread, and then asks what they are. */
    void write(Store store, PartPublisher.Contents contents, Function<Part, Piece> describe);

    int numberOf(Store store);
  }

  private record Inherited(Piece piece, StoredRun run) {}

  private final Store store;
  private final RowCursor rows;
  private final RunContext context;
  private final RowList.Sink output;
  private final long[] portableBits;
  private final int blockRows;
  private final long[][] block;
  private final Rows reduced;
  private final GroupAggregator aggregator;
  private final NavigableMap<Long, Inherited> inherited = new TreeMap<>();

  /** The piece that holds the present group, or else the next that holds any. */
  private @Nullable Inherited next;

  private @Nullable RunWriter pieceWriter;
  private boolean isSkipping;
  private boolean hasEnded;

  /** The groups before the present one, and the hash of their keys without it and with it. */
  private long groups = -1;

  private long keysHash;
  private long nextKeysHash = Hashing.SEED;

  /** For rows that are distinct, and in the order of the seal's key. */
  PiecewiseReduction(
      Store store, RowCursor rows, int partition, RunContext context, RowList.Sink output) {
    this.store = store;
    this.rows = rows;
    this.context = context;
    this.output = output;
    List<Type> types = store.sealedTypes();
    portableBits = types.stream().mapToLong(Type::portableBits).toArray();
    blockRows = Math.clamp(rows.remaining(), 1, RowList.BLOCK_ROWS);
    block = new long[rows.width()][blockRows];
    reduced = new Rows(context.memory(), types.size());
    aggregator =
        new GroupAggregator(
            store.seal().orElseThrow().reduction().orElseThrow(), rows.width(), partition, reduced);
  }

  /** Reduces every group, and saves nothing. */
  void run() {
    while (!hasEnded) {
      reduce(read());
      flush();
    }
  }

  void run(Pieces pieces) {
    pieces
        .inherited(store)
        .forEach((piece, run) -> inherited.put(piece.firstGroup(), new Inherited(piece, run)));
    next = firstFrom(0);
    aggregator.skipGroups(this::beginGroup);
    reduceForAWhile(pieces);
    while (!hasEnded) {
      long first = Math.max(0, groups);
      pieces.write(
          store,
          bytes -> {
            try (RunWriter writer = RunWriter.unordered(store.sealedTypes(), context, bytes)) {
              pieceWriter = writer.withoutStatistics();
              reduceForAWhile(pieces);
              return writer.finish();
            }
          },
          file -> new Piece(pieces.numberOf(store), file, first, groups, keysHash));
    }
  }

  /** Afterwards the output has exactly the results of the first {@link #groups}. */
  private void reduceForAWhile(Pieces pieces) {
    for (long nanos = 0; !hasEnded && (nanos < PIECE_NANOS || isSkipping); ) {
      int count = read();
      long startNanos = pieces.nanos();
      reduce(count);
      nanos += isSkipping ? 0 : pieces.nanos() - startNanos;
      flush();
    }
  }

  private int read() {
    Cancellation.check();
    return rows.fill(block, 0, blockRows);
  }

  private void reduce(int count) {
    aggregator.add(block, count);
    if (count == 0) {
      hasEnded = true;
      aggregator.finish();
      endGroup();
    }
  }

  /** Says whether a piece has the group's result. */
  private boolean beginGroup(long[] key) {
    endGroup();
    for (int column = 0; column < key.length; column++) {
      nextKeysHash = Hashing.extend(nextKeysHash, key[column] & portableBits[column]);
    }
    if (next != null && next.piece.firstGroup() == groups) {
      isSkipping = true;
      flush();
      next.run.open(context).cursor(HashRange.ALL).drainTo(this::emit);
    }
    return isSkipping;
  }

  private void endGroup() {
    groups++;
    keysHash = nextKeysHash;
    if (next != null && (hasEnded || next.piece.endGroup() == groups)) {
      if (next.piece.keysHash() != keysHash) {
        throw new IllegalStateException(next.piece + " was made from other groups");
      }
      isSkipping = false;
      next = firstFrom(groups);
    }
  }

  private @Nullable Inherited firstFrom(long group) {
    Map.Entry<Long, Inherited> first = inherited.ceilingEntry(group);
    return first == null ? null : first.getValue();
  }

  private void flush() {
    reduced.forEachBlock(0, this::emit);
    reduced.truncate(0);
  }

  private void emit(long[][] columns, int count) {
    output.add(columns, count);
    if (pieceWriter != null) {
      pieceWriter.add(columns, count);
    }
  }

  @Override
  public void close() {
    reduced.close();
  }
}
