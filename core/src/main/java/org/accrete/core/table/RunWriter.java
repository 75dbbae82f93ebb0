package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.RowList;
import org.accrete.core.query.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run as a stream, in bounded memory, laid out as {@link RunHeader} describes. The bytes
 * depend only on the rows and the {@link RunLimits}, and not on how the rows were handed over.
 */
public final class RunWriter implements RowList.Sink, AutoCloseable {
  /** What the columns of a wide run may hold back together, counted in unpacked blocks. */
  private static final int BLOCKS_HELD_BACK = 256;

  private static final int BLOCKS_OF_SYMBOLS_REMEMBERED = 32;

  private final RunSchema schema;
  private final RunContext context;
  private final boolean ordered;
  private final int blockBits;
  private final LineWriter out;
  private final List<SeriesWriter> series = new ArrayList<>();
  private final List<Integer> values;
  private final GroupFinder finder;
  private final KeyDirectoryWriter directory;
  private final SymbolListWriter symbols;
  private final int pieceRows;

  /** Its first {@link #held} rows wait for the rest of their piece. */
  private final long[][] piece;

  private int held;
  private @Nullable StatisticsCollector collector;
  private long[] places = new long[0];
  private int rows;
  private int groups;

  /**
   * For rows that come in the {@link RowOrder}.
   *
   * @param output takes the bytes in order, and may use each segment only until it returns
   */
  public RunWriter(RunSchema schema, RunContext context, Consumer<MemorySegment> output) {
    this(schema, true, context, output);
  }

  private RunWriter(
      RunSchema schema, boolean ordered, RunContext context, Consumer<MemorySegment> output) {
    this.schema = schema;
    this.context = context;
    this.ordered = ordered;
    int width = schema.width();
    int blockRows = context.limits().blockRows();
    blockBits = context.limits().blockBits(width);
    pieceRows = Math.min(RowList.BLOCK_ROWS, 1 << blockBits);
    piece = new long[width][0];
    out = new LineWriter(output);
    long stretchBytes =
        width <= RunLimits.NARROW_COLUMNS
            ? 0
            : (long) BLOCKS_HELD_BACK * blockRows * Long.BYTES / width;
    SeriesWriter.Shared shared =
        new SeriesWriter.Shared(out, new BlockEncoder(), blockBits, stretchBytes, context.memory());
    for (int column = 0; column < width; column++) {
      SeriesWriter.Role ofKey =
          schema.hashIdentifiesKey() ? SeriesWriter.Role.WHOLE_KEYS : SeriesWriter.Role.INDEX;
      SeriesWriter.Role role = schema.key().contains(column) ? ofKey : SeriesWriter.Role.VALUES;
      series.add(new SeriesWriter(shared, schema.types().get(column), role));
    }
    Stream.of(RunHeader.Extra.values()).forEach(_ -> series.add(new SeriesWriter(shared)));
    values = schema.values();
    finder = new GroupFinder(schema, context.symbols());
    directory =
        new KeyDirectoryWriter(
            extra(RunHeader.Extra.BUCKETS), extra(RunHeader.Extra.FENCES), blockBits);
    symbols =
        new SymbolListWriter(
            context.symbols(),
            extra(RunHeader.Extra.SYMBOL_STARTS),
            extra(RunHeader.Extra.TEXT),
            BLOCKS_OF_SYMBOLS_REMEMBERED * blockRows);
    collector = new StatisticsCollector(width);
  }

  /** For rows in any order, which it keeps. Such a run has no key. */
  public static RunWriter unordered(
      List<Type> types, RunContext context, Consumer<MemorySegment> output) {
    return new RunWriter(new RunSchema(types, List.of()), false, context, output);
  }

  /**
   * For an unordered run that mostly comes in order of its first column's hashes, which then pack
   * better than the values.
   */
  public RunWriter mostlyInHashOrder() {
    series.getFirst().mayHash();
    return this;
  }

  /** Only counts the rows, which is quicker. */
  public RunWriter withoutStatistics() {
    collector = null;
    return this;
  }

  /** Adds the cursor's rows until there are none left or the run {@link #isFull}. */
  public void addFrom(RowCursor cursor) {
    cursor.drainTo(this, room());
  }

  /** If so, any further rows belong in another run. */
  public boolean isFull() {
    return room() == 0;
  }

  private int room() {
    return context.limits().runRows() - rows - held;
  }

  /**
   * Leaves the columns unchanged. It encodes rows in pieces of a fixed length, since blocks and
   * symbols lie in the order in which they were met.
   */
  @Override
  public void add(long[][] columns, int count) {
    if (count > room()) {
      throw MemoryExhausted.ofRows();
    } else if (held == 0 && count == pieceRows) {
      encode(columns, count);
      return;
    }
    for (int done = 0, some; done < count; done += some) {
      some = Math.min(count - done, pieceRows - held);
      for (int column = 0; column < piece.length; column++) {
        if (piece[column].length < held + some) {
          piece[column] = Arrays.copyOf(piece[column], 1 << KeyColumns.bitsFor(held + some));
        }
        System.arraycopy(columns[column], done, piece[column], held, some);
      }
      held = (held + some) % pieceRows;
      if (held == 0) {
        encode(piece, pieceRows);
      }
    }
  }

  private void encode(long[][] columns, int count) {
    Cancellation.check();
    assert !ordered || finder.areInOrder(columns, count) : "a run's rows are out of order";
    if (collector != null) {
      collector.add(new RowBlock(schema.types(), columns, count, context.symbols()));
    }
    if (schema.key().isEmpty()) {
      groups = 1;
    } else {
      addGroups(finder.find(columns, count, rows));
    }
    for (int column : values) {
      store(column, columns[column], count);
    }
    rows += count;
  }

  private void addGroups(int count) {
    for (int k = 0; k < schema.key().size(); k++) {
      store(schema.key().get(k), finder.keys().columns[k], count);
    }
    extra(RunHeader.Extra.STARTS).add(finder.starts(), count);
    directory.add(finder.keys().hashes, count);
    groups += count;
  }

  private void store(int column, long[] some, int count) {
    if (schema.types().get(column) != Type.SYMBOL) {
      series.get(column).add(some, count);
      return;
    }
    places = places.length < count ? new long[count] : places;
    symbols.translate(some, count, places);
    series.get(column).add(places, count);
  }

  /** Ends the run. */
  public WrittenRun finish() {
    if (held > 0) {
      encode(piece, held);
      held = 0;
    }
    if (!schema.key().isEmpty()) {
      extra(RunHeader.Extra.STARTS).add(rows);
      directory.finish();
    }
    symbols.finish();
    ByteSink end = new ByteSink();
    series.forEach(SeriesWriter::finish);
    for (SeriesWriter each : series) {
      each.descriptors().forEach(end::putLong);
      write(end.take());
    }
    new RunHeader(
            schema,
            ordered,
            blockBits,
            rows,
            groups,
            symbols.size(),
            extra(RunHeader.Extra.TEXT).size())
        .write(end);
    write(end.take());
    Footer footer = out.finish();
    return new WrittenRun(
        Lines.fileBytes(footer.bodyBytes()),
        footer.fileChecksum(),
        collector == null
            ? Statistics.counted(rows)
            : collector.result(
                series.stream().limit(schema.width()).map(SeriesWriter::bounds).toList(), groups));
  }

  private void write(byte[] bytes) {
    out.write(bytes, bytes.length);
  }

  private SeriesWriter extra(RunHeader.Extra which) {
    return series.get(schema.width() + which.ordinal());
  }

  @Override
  public void close() {
    series.forEach(SeriesWriter::close);
  }
}
