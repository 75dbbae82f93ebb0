package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;

/**
 * Lays rows out as {@link TableHeader} describes, each column in as few bytes as its range needs.
 *
 * <p>It measures the rows as they are added, and keeps each key once and the other columns apart
 * until it knows where they go.
 */
public final class TableWriter implements RowList.Sink, AutoCloseable {
  private final List<Type> types;
  private final List<Integer> key;
  private final List<Integer> payload;
  private final SymbolDictionary symbols;
  private final Memory memory;
  private final FileSymbolWriter symbolWriter;
  private final StatisticsCollector collector;
  private final List<ValueRange> bounds;

  /** Each group's key, and then its first row. */
  private final Rows groups;

  private final Rows payloads;
  private final long[][] groupBlock;
  private final long[][] payloadBlock;
  private final int[] groupStarts;
  private final long[] numbers;
  private int rows;

  /** For a table of at most {@code mostRows}. */
  public TableWriter(
      List<Type> types, List<Integer> key, int mostRows, SymbolDictionary symbols, Memory memory) {
    this.types = types;
    this.key = key;
    this.symbols = symbols;
    this.memory = memory;
    payload = KeyColumns.others(types.size(), key);
    int blockRows = Math.min(RowList.BLOCK_ROWS, mostRows);
    symbolWriter = new FileSymbolWriter(symbols);
    collector = new StatisticsCollector(types.size(), blockRows);
    bounds = Stream.generate(ValueRange::new).limit(types.size()).toList();
    groups = new Rows(memory, key.size() + 1);
    payloads = new Rows(memory, payload.size());
    groupBlock = new long[groups.width()][blockRows];
    payloadBlock = new long[payload.size()][];
    groupStarts = new int[blockRows];
    numbers = new long[blockRows];
  }

  /** Writes loaded rows as they come, column after column. */
  public static TableImage segment(RowBlock block, Memory memory) {
    try (Rows rows = new Rows(memory, block.types().size())) {
      rows.append(block.columns(), block.rows());
      return write(rows, block.types(), List.of(), block.symbols(), memory);
    }
  }

  /** Writes rows that, unless the key is empty, are in the order that {@link RowGrouper} gives. */
  public static TableImage write(
      RowList rows, List<Type> types, List<Integer> key, SymbolDictionary symbols, Memory memory) {
    try (TableWriter writer = new TableWriter(types, key, rows.size(), symbols, memory)) {
      // With no key, the rows are their own payloads and need not be copied.
      rows.forEachBlock(0, key.isEmpty() ? writer::measure : writer);
      return writer.image(key.isEmpty() ? rows : writer.payloads);
    }
  }

  /** Takes the next block of rows, in the order that {@link RowGrouper} gives. */
  @Override
  public void add(long[][] columns, int count) {
    measure(columns, count);
    Arrays.setAll(payloadBlock, i -> columns[payload.get(i)]);
    payloads.append(payloadBlock, count);
  }

  public TableImage finish() {
    return image(payloads);
  }

  private void measure(long[][] columns, int count) {
    collector.add(new RowBlock(types, columns, count, symbols));
    int found = findGroupStarts(columns, count);
    for (int i = 0; i < key.size(); i++) {
      SelectionVectors.gather(columns[key.get(i)], groupStarts, found, groupBlock[i]);
      bounds.get(key.get(i)).widen(stored(key.get(i), groupBlock[i], found), 0, found);
    }
    for (int i = 0; i < found; i++) {
      groupBlock[key.size()][i] = (long) rows + groupStarts[i];
    }
    groups.append(groupBlock, found);
    for (int column : payload) {
      bounds.get(column).widen(stored(column, columns[column], count), 0, count);
    }
    rows += count;
  }

  /** Lists the rows that begin groups, and says how many there are. */
  private int findGroupStarts(long[][] columns, int count) {
    Arrays.fill(numbers, 0);
    numbers[0] = rows == 0 ? 1 : 0;
    for (int i = 0; i < key.size(); i++) {
      long[] values = columns[key.get(i)];
      numbers[0] |= rows == 0 ? 1 : values[0] ^ groups.get(groups.size() - 1, i);
      markChanges(values, count);
    }
    return SelectionVectors.nonZero(numbers, count, groupStarts);
  }

  private void markChanges(long[] values, int count) {
    for (int i = 1; i < count; i++) {
      numbers[i] |= values[i] ^ values[i - 1];
    }
  }

  private TableImage image(RowList payloadRows) {
    TableLayout layout = new TableLayout(types, key, bounds, rows, groups.size(), symbolWriter);
    MemorySegment file = memory.allocate(BlockChecksums.fileBytes(layout.bodyBytes()));
    layout.header.write(file);
    writeGroups(layout.header, file.address());
    writePayloads(payloadRows, layout.header, file.address());
    symbolWriter.write(layout.header.symbolStarts(), file);
    int checksum = BlockChecksums.write(file, layout.bodyBytes());
    return new TableImage(file, checksum, collector.result(), memory);
  }

  private void writeGroups(TableHeader header, long address) {
    PackedField.Accessor starts = new PackedField.Accessor(header.starts(), address);
    BucketDirectoryWriter directory =
        new BucketDirectoryWriter(new PackedField.Accessor(header.buckets(), address), header);
    KeyColumns hashed = KeyColumns.leading(key.stream().map(types::get).toList(), key.size());
    for (int first = 0; first < groups.size(); first += numbers.length) {
      int count = Math.min(numbers.length, groups.size() - first);
      groups.read(first, count, groupBlock);
      hashed.hashAll(groupBlock, count, numbers);
      directory.add(numbers, count);
      for (int i = 0; i < key.size(); i++) {
        writeColumn(header, address, key.get(i), first, groupBlock[i], count);
      }
      starts.write(first, groupBlock[key.size()], count);
    }
    starts.write(groups.size(), new long[] {rows}, 1);
    directory.finish();
  }

  private void writePayloads(RowList payloadRows, TableHeader header, long address) {
    for (int first = 0; first < rows; first += numbers.length) {
      int count = Math.min(numbers.length, rows - first);
      for (int i = 0; i < payload.size(); i++) {
        payloadRows.read(i, first, count, numbers);
        writeColumn(header, address, payload.get(i), first, numbers, count);
      }
    }
  }

  private void writeColumn(
      TableHeader header, long address, int column, int first, long[] values, int count) {
    new PackedField.Accessor(header.columns().get(column), address)
        .write(first, stored(column, values, count), count);
  }

  /** The values, or for symbols their places in the file. */
  private long[] stored(int column, long[] values, int count) {
    if (types.get(column) != Type.SYMBOL) {
      return values;
    }
    symbolWriter.translate(values, count, numbers);
    return numbers;
  }

  @Override
  public void close() {
    groups.close();
    payloads.close();
  }
}
