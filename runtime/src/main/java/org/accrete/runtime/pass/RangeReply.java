package org.accrete.runtime.pass;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.ColumnRanges;
import org.accrete.core.plan.Route;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.exchange.Partitioner;
import org.accrete.runtime.output.SpillableSymbols;
import org.accrete.runtime.port.PassOrder;
import org.jspecify.annotations.Nullable;

/** One answer to a maker, which takes ranges until it has a step's rows, or their usual bytes. */
final class RangeReply implements AutoCloseable {
  private static final int USUAL_ROW_BYTES = 20;

  /** Consecutive rows of a file. */
  record Stretch(Part file, MemorySegment bytes, int start, int length) {}

  /** One partition's rows in one edition of an input. */
  record Range(long edition, List<Stretch> stretches) {}

  private final PassContext context;
  private final PassOrder pass;
  private final RangeMessage.Want want;
  private final List<Type> types;
  private final SpillableSymbols symbols;
  private final int mostBytes;
  private final int vectorRows;
  private final long[][] vector;
  private final int[] chosen;
  private final @Nullable Partitioner ofHubs;
  private final Map<Part, TableFile> files = new HashMap<>();
  private final ByteSink columns = new ByteSink();
  private final List<RangeMessage.Piece> pieces = new ArrayList<>();
  private final List<Integer> absent = new ArrayList<>();
  private Optional<String> refusal = Optional.empty();
  private int readRows;
  private int pieceBytes;

  RangeReply(PassContext context, PassOrder pass, RangeMessage.Want want) {
    this.context = context;
    this.pass = pass;
    this.want = want;
    types = pass.schema().types();
    symbols = new SpillableSymbols(context.memory(), context.heap(), context.workers());
    mostBytes = USUAL_ROW_BYTES * context.limits().stepRows();
    vectorRows =
        Math.clamp(
            mostBytes / Long.BYTES / Math.max(1, types.size()),
            1,
            Math.min(RowList.BLOCK_ROWS, context.limits().stepRows()));
    vector = new long[types.size()][vectorRows];
    chosen = new int[vectorRows];
    ofHubs =
        pass.route() instanceof Route.Sliced && !pass.ofRuns()
            ? new Partitioner(types, pass.route(), pass.partitions(), vectorRows)
            : null;
  }

  boolean isFull() {
    return readRows >= context.limits().stepRows()
        || pieceBytes >= mostBytes
        || refusal.isPresent();
  }

  int readRows() {
    return readRows;
  }

  /** Adds what fits of an input's range, from this position on. */
  int add(int input, int from, Range range) {
    List<Stretch> stretches = range.stretches();
    int length = stretches.stream().mapToInt(Stretch::length).sum();
    if (from >= length) {
      pieces.add(new RangeMessage.Piece(input, from, from, true, 0, 0, range.edition()));
    }
    int position = from;
    int first = 0;
    for (Stretch stretch : stretches) {
      int end = first + stretch.length();
      if (position < end && !isFull()) {
        TableFile file =
            files.computeIfAbsent(
                stretch.file(), part -> context.open(part, stretch.bytes(), symbols.dictionary()));
        long rowBytes = Math.ceilDiv(stretch.file().bytes(), stretch.file().rows());
        int most = Math.clamp(mostBytes / rowBytes, 1, vectorRows);
        while (position < end && !isFull()) {
          int count =
              read(file, stretch.start() + position - first, Math.min(most, end - position));
          encode(input, range.edition(), position, count, position + count == length);
          position += count;
        }
      }
      first = end;
    }
    return position - from;
  }

  /** Reads so many rows, or fewer if their symbols are long, and says how many. */
  private int read(TableFile file, int row, int count) {
    for (int column = 0; column < vector.length; column++) {
      file.read(column, row, count, vector[column]);
    }
    if ((long) symbols.dictionary().longest() * count * vector.length <= mostBytes) {
      return count;
    }
    int taken = 0;
    for (long bytes = 0; taken < count && bytes < mostBytes; taken++) {
      for (int column = 0; column < vector.length; column++) {
        if (types.get(column) == Type.SYMBOL) {
          bytes += symbols.dictionary().length(vector[column][taken]);
        }
      }
    }
    return taken;
  }

  private void encode(int input, long edition, int position, int count, boolean last) {
    int rows = pass.inputs().get(input).filtered() ? withoutExcluded(count) : count;
    rows = withoutStrays(rows);
    // An earlier piece may have failed half way.
    columns.truncate(pieceBytes);
    for (int column = 0; rows > 0 && column < vector.length; column++) {
      boolean areKeys = pass.route().equals(new Route.Hashed(List.of(column)));
      RunLengthCodec.writeTightly(
          columns, types.get(column), vector[column], rows, symbols.dictionary(), areKeys);
    }
    pieces.add(
        new RangeMessage.Piece(
            input, position, position + count, last, rows, columns.size() - pieceBytes, edition));
    pieceBytes = columns.size();
    readRows += count;
  }

  private int withoutExcluded(int count) {
    ColumnRanges excluded = pass.excluded().orElseThrow();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      chosen[kept] = i;
      kept += excluded.contains(vector[excluded.column()][i]) ? 0 : 1;
    }
    return keep(kept);
  }

  /** A hub's rows lie with their key, but most belong in other partitions. */
  private int withoutStrays(int count) {
    if (ofHubs == null) {
      return count;
    }
    ofHubs.route(vector, count, 0, chosen);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int target = chosen[i];
      chosen[kept] = i;
      kept += target == want.task().partition() ? 1 : 0;
    }
    return keep(kept);
  }

  private int keep(int count) {
    for (long[] column : vector) {
      SelectionVectors.compact(column, 0, chosen, count);
    }
    return count;
  }

  void lacks(int input) {
    absent.add(input);
  }

  void refuse(String reason) {
    refusal = Optional.of(reason);
  }

  RangeMessage message() {
    return refusal.isPresent()
        ? new RangeMessage.Refused(want.task(), refusal.get())
        : new RangeMessage.Rows(want.task(), want.request(), pieces, absent, columns.take());
  }

  @Override
  public void close() {
    symbols.close();
  }
}
