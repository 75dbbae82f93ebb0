package org.accrete.runtime.pass;

import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

/** An answer from the files of a load or a table, whose rows it reads and packs. */
final class RangeReply extends Reply<RangeReply.Range> {
  /** Consecutive rows of a file. */
  record Stretch(Part file, MemorySegment bytes, int start, int length) {}

  /** One partition's rows in an input. */
  record Range(List<Stretch> stretches) {}

  private final PassContext context;
  private final PassOrder pass;
  private final List<Type> types;
  private final SpillableSymbols symbols;
  private final int mostBytes;
  private final int vectorRows;
  private final long[][] vector;
  private final int[] chosen;
  private final @Nullable Partitioner ofHubs;
  private final Map<Part, TableFile> files = new HashMap<>();

  RangeReply(PassContext context, PassOrder pass, RangeMessage.Want want) {
    super(want, context.limits().stepRows());
    this.context = context;
    this.pass = pass;
    types = pass.schema().types();
    symbols = new SpillableSymbols(context.memory(), context.heap(), context.workers());
    mostBytes = mostBytes(context.limits());
    vectorRows =
        Math.clamp(
            mostBytes / Long.BYTES / Math.max(1, types.size()),
            1,
            Math.min(RowList.BLOCK_ROWS, context.limits().stepRows()));
    vector = new long[types.size()][vectorRows];
    chosen = new int[vectorRows];
    ofHubs =
        pass.route() instanceof Route.Sliced
            ? new Partitioner(types, pass.route(), pass.partitions(), vectorRows)
            : null;
  }

  @Override
  int add(int input, int from, Range range) {
    List<Stretch> stretches = range.stretches();
    int length = stretches.stream().mapToInt(Stretch::length).sum();
    if (from >= length) {
      addEnd(input, 0, from);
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
        // The next answer's rows come from the disk while this one is on its way.
        file.expectRows(
            stretch.start() + position - first,
            (int)
                Math.min(
                    end - position,
                    2 * Math.min(context.limits().stepRows(), mostBytes / rowBytes)));
        while (position < end && !isFull()) {
          int count =
              read(file, stretch.start() + position - first, Math.min(most, end - position));
          encode(input, position, count, position + count == length);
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
    return rowsOfPiece(types, vector, count, symbols.dictionary(), mostBytes);
  }

  private void encode(int input, int position, int count, boolean last) {
    int rows = pass.inputs().get(input).filtered() ? withoutExcluded(count) : count;
    rows = withoutStrays(rows);
    ByteSink columns = beginPiece();
    for (int column = 0; rows > 0 && column < vector.length; column++) {
      boolean areKeys = pass.route().equals(new Route.Hashed(List.of(column)));
      RunLengthCodec.writeTightly(
          columns, types.get(column), vector[column], rows, symbols.dictionary(), areKeys);
    }
    endPiece(input, 0, position, position + count, last, rows);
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

  @Override
  public void close() {
    symbols.close();
  }
}
