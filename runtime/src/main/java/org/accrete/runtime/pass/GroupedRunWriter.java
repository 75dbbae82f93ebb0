package org.accrete.runtime.pass;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.UnorderedRowCodec;
import org.accrete.core.memory.Reservation;
import org.accrete.core.plan.Route;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * Writes a {@link GroupedRun}. It collects batches off the heap until it has a section's worth, so
 * that a partition's rows lie in a few long stretches, however many partitions there are.
 */
final class GroupedRunWriter implements AutoCloseable {
  /** A section takes this fraction of what a sort may. */
  private static final int SORTS_TO_SECTION = 8;

  /** However short memory is, a section has so many vectors. */
  private static final int FEWEST_VECTORS = 64;

  /** A piece has at most this fraction of a step's rows. In a long one, the keys lie close. */
  private static final int PIECES_OF_A_STEP = 4;

  private final PassContext context;
  private final List<Type> types;
  private final int partitions;
  private final BatchBuffer buffer;
  private final Reservation room;
  private final SymbolDictionary symbols;
  private final UnorderedRowCodec codec;
  private final ByteSink packed = new ByteSink();
  private final CRC32C checksum = new CRC32C();
  private final List<List<GroupedRun.Piece>> ranges;
  private final PartDraft draft;
  private final int pieceRows;

  /** The rows of the next piece. */
  private final long[][] piece;

  private long writtenBytes;
  private int writtenRows;

  GroupedRunWriter(
      PassContext context, RunContext runs, List<Type> types, Route route, int partitions) {
    this.context = context;
    this.types = types;
    this.partitions = partitions;
    buffer = new BatchBuffer(runs.memory(), types.size(), context.limits().vectorRows());
    room = runs.memory().reserve();
    draft = context.storage().newDraft();
    symbols = runs.symbols();
    pieceRows = pieceRows(context.limits(), types.size());
    piece = new long[types.size()][0];
    codec = codec(types, route, context.limits());
    ranges = new ArrayList<>(Collections.nCopies(partitions, List.of()));
  }

  static int pieceRows(RuntimeLimits limits, int width) {
    return Math.clamp(
        Reply.mostBytes(limits) / Long.BYTES / Math.max(1, width),
        1,
        Math.ceilDiv(limits.stepRows(), PIECES_OF_A_STEP));
  }

  /** For the pieces of rows that have this route. */
  static UnorderedRowCodec codec(List<Type> types, Route route, RuntimeLimits limits) {
    List<Integer> key =
        switch (route) {
          case Route.Hashed hashed -> hashed.key();
          case Route.Sliced sliced -> sliced.key();
          default -> IntStream.range(0, types.size()).boxed().toList();
        };
    return new UnorderedRowCodec(types, key, pieceRows(limits, types.size()));
  }

  /** Adds at most a vector of rows. */
  void add(int partition, long[][] rows, int first, int count) {
    buffer.add(partition, rows, first, count);
    if (isFull()) {
      writeSection();
    }
  }

  private boolean isFull() {
    RuntimeLimits limits = context.limits();
    long bytes = (long) buffer.rows() * Math.max(1, types.size()) * Long.BYTES;
    return buffer.rows() >= FEWEST_VECTORS * limits.vectorRows()
        && (bytes >= limits.sortBufferBytes() / SORTS_TO_SECTION
            || (buffer.bytes() > room.bytes() && !room.tryResize(buffer.bytes())));
  }

  /** What its rows take unpacked. */
  long bytes() {
    return ((long) writtenRows + buffer.rows()) * types.size() * Long.BYTES;
  }

  private void writeSection() {
    int[] ends = new int[partitions];
    int[] order = buffer.inOrder(ends);
    for (int partition = 0, at = 0; partition < partitions; partition++) {
      int rows = 0;
      for (; at < ends[partition]; at++) {
        for (int first = 0, end = buffer.rowsOf(order[at]); first < end; ) {
          int count = Math.min(end - first, pieceRows - rows);
          addToPiece(order[at], first, count, rows);
          first += count;
          rows += count;
          rows = rows == pieceRows ? writePiece(partition, rows) : rows;
        }
      }
      while (rows > 0) {
        rows = writePiece(partition, rows);
      }
    }
    buffer.clear();
    if (buffer.bytes() > room.bytes()) {
      buffer.close();
    }
  }

  private void addToPiece(int batch, int first, int count, int at) {
    for (int column = 0; column < piece.length; column++) {
      if (piece[column].length < at + count) {
        piece[column] = Arrays.copyOf(piece[column], Math.min(pieceRows, 2 * (at + count)));
      }
    }
    buffer.read(batch, first, count, piece, at);
  }

  /** Says how many of the rows are left for the next piece. */
  private int writePiece(int partition, int rows) {
    int count = Reply.rowsOfPiece(types, piece, rows, symbols, Reply.mostBytes(context.limits()));
    codec.write(packed, piece, count, symbols);
    byte[] bytes = packed.take();
    MemorySegment segment = MemorySegment.ofArray(bytes);
    draft.append(segment);
    checksum.update(bytes);
    if (ranges.get(partition).isEmpty()) {
      ranges.set(partition, new ArrayList<>(1));
    }
    int from = GroupedRun.rowsOf(ranges.get(partition));
    ranges
        .get(partition)
        .add(
            new GroupedRun.Piece(
                from, from + count, writtenBytes, bytes.length, Checksums.of(segment)));
    writtenBytes += bytes.length;
    writtenRows += count;
    for (long[] column : piece) {
      System.arraycopy(column, count, column, 0, rows - count);
    }
    return rows - count;
  }

  /** Keeps the file on this node, for as long as the table is open. */
  CompletableFuture<GroupedRun> finish(long table, int partition, int number) {
    writeSection();
    Part file =
        new Part(
            table,
            partition,
            TemporaryRuns.ordinal(number),
            writtenRows,
            writtenBytes,
            (int) checksum.getValue());
    // Runs with equal pieces are one edition, whoever wrote them.
    long edition = 0;
    for (List<GroupedRun.Piece> range : ranges) {
      for (GroupedRun.Piece each : range) {
        edition = Hashing.extend(Hashing.extend(edition, each.to()), each.checksum());
      }
      edition = Hashing.extend(edition, range.size());
    }
    GroupedRun run = new GroupedRun(file, edition, ranges);
    return draft.keepLocally(file).thenApply(_ -> run);
  }

  @Override
  public void close() {
    draft.close();
    buffer.close();
    room.close();
  }
}
