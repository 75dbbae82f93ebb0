package org.accrete.core.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.RowList;

/**
 * Writes a block of loaded rows in the order in which they came, column after column. Such a file
 * is only ever scanned, so a column may be a {@link RunLengthColumn}.
 */
final class SegmentWriter {
  /** A column's values as the file holds them, and where each one's run ends if they are runs. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Encoded(long[] values, int count, long[] runEnds) {}

  private final RowBlock block;
  private final FileSymbolWriter symbolWriter;

  SegmentWriter(RowBlock block) {
    this.block = block;
    symbolWriter = new FileSymbolWriter(block.symbols());
  }

  TableImage write(Memory memory) {
    TableLayout layout = new TableLayout(block.types().size(), 0);
    List<Encoded> encoded = new ArrayList<>();
    List<PackedField> columns = new ArrayList<>();
    List<PackedField> runEnds = new ArrayList<>();
    for (int column = 0; column < block.types().size(); column++) {
      long[] values = stored(column);
      ValueRange range = new ValueRange();
      range.widen(values, 0, block.rows());
      encoded.add(encode(values, range.width()));
      columns.add(layout.place(encoded.getLast().count(), range));
      runEnds.add(layout.place(encoded.getLast().runEnds().length, ValueRange.upTo(block.rows())));
    }
    // All rows are one group in one bucket, so the offsets of both lie on their lines.
    PackedField offsets = layout.place(2, ValueRange.upTo(0));
    TableHeader header =
        new TableHeader(
            block.rows(),
            Math.min(1, block.rows()),
            0,
            block.types(),
            List.of(),
            columns,
            runEnds,
            offsets,
            offsets,
            layout.place(symbolWriter));
    Consumer<MemoryBlock> writeBody =
        file -> {
          header.write(file);
          for (int column = 0; column < columns.size(); column++) {
            write(encoded.get(column).values(), columns.get(column), file);
            write(encoded.get(column).runEnds(), runEnds.get(column), file);
          }
          symbolWriter.write(header.symbolStarts(), file);
        };
    return new TableImage(layout.bodyBytes(), writeBody, statistics(), memory);
  }

  private long[] stored(int column) {
    if (block.types().get(column) != Type.SYMBOL) {
      return block.columns()[column];
    }
    long[] places = new long[block.rows()];
    symbolWriter.translate(block.columns()[column], block.rows(), places);
    return places;
  }

  /** Runs are slower to read, so they must halve the column. */
  private Encoded encode(long[] values, int width) {
    int rows = block.rows();
    int runs = Math.min(1, rows);
    for (int row = 1; row < rows; row++) {
      long change = values[row] ^ values[row - 1];
      runs += (int) ((change | -change) >>> 63);
    }
    long runBytes = (long) runs * (width + ValueRange.upTo(rows).width());
    if (2 * runBytes >= (long) rows * width) {
      return new Encoded(values, rows, new long[0]);
    }
    long[] ofRuns = new long[runs];
    long[] ends = new long[runs];
    for (int row = 0, run = 0; row < rows; row++) {
      run += row > 0 && values[row] != values[row - 1] ? 1 : 0;
      ofRuns[run] = values[row];
      ends[run] = row + 1L;
    }
    return new Encoded(ofRuns, runs, ends);
  }

  private static void write(long[] values, PackedField field, MemoryBlock file) {
    new PackedField.Accessor(field, file).write(0, values, field.count());
  }

  private Statistics statistics() {
    int blockRows = Math.min(RowList.BLOCK_ROWS, block.rows());
    StatisticsCollector collector = new StatisticsCollector(block.types().size(), blockRows);
    long[][] some = new long[block.types().size()][blockRows];
    for (int first = 0; first < block.rows(); first += blockRows) {
      int count = Math.min(blockRows, block.rows() - first);
      for (int column = 0; column < some.length; column++) {
        System.arraycopy(block.columns()[column], first, some[column], 0, count);
      }
      collector.add(new RowBlock(block.types(), some, count, block.symbols()));
    }
    return collector.result();
  }
}
