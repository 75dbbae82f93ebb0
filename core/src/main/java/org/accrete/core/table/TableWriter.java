package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.RowList;
import org.accrete.core.query.Cancellation;

/**
 * Lays rows out as {@link TableHeader} describes, each column in as few bytes as its range needs.
 *
 * <p>It measures the rows as they are added, and keeps each key once and the other columns apart
 * until it knows where they go.
 */
public final class TableWriter implements RowList.Sink, AutoCloseable {
  private static final int GROUPS_PER_BUCKET = 2;

  private final List<Type> types;
  private final List<Integer> key;
  private final List<Integer> payload;
  private final SymbolDictionary symbols;
  private final Memory memory;
  private final FileSymbolWriter symbolWriter;
  private final StatisticsCollector collector;
  private final List<ValueRange> bounds;

  /** For each group, its key and its first row. */
  private final PackedRows groups;

  private final PackedRows starts;
  private final PackedRows buckets;
  private final PackedRows payloads;
  private final long[] lastKey;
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
    groups = new PackedRows(memory, key.size());
    starts = new PackedRows(memory, 1);
    buckets = new PackedRows(memory, 1);
    payloads = new PackedRows(memory, payload.size());
    lastKey = new long[key.size()];
    groupBlock = new long[groups.width()][blockRows];
    payloadBlock = new long[payload.size()][];
    groupStarts = new int[blockRows];
    numbers = new long[blockRows];
  }

  /** Writes loaded rows as they come, column after column. */
  public static TableImage segment(RowBlock block, Memory memory) {
    return new SegmentWriter(block).write(memory);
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
    Cancellation.check();
    collector.add(new RowBlock(types, columns, count, symbols));
    int found = findGroupStarts(columns, count);
    for (int i = 0; i < key.size(); i++) {
      SelectionVectors.gather(columns[key.get(i)], groupStarts, found, groupBlock[i]);
      bounds.get(key.get(i)).widen(stored(key.get(i), groupBlock[i], found), 0, found);
    }
    for (int i = 0; i < found; i++) {
      numbers[i] = (long) rows + groupStarts[i];
    }
    starts.append(new long[][] {numbers}, found);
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
      numbers[0] |= rows == 0 ? 1 : values[0] ^ lastKey[i];
      lastKey[i] = values[Math.max(0, count - 1)];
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
    starts.append(new long[][] {{rows}}, 1);
    int bucketBits = KeyColumns.bitsFor(groups.size() / GROUPS_PER_BUCKET);
    listBuckets(bucketBits);
    TableLayout layout = new TableLayout(types.size(), key.size());
    TableHeader header = layOut(layout, bucketBits);
    return new TableImage(
        layout.bodyBytes(),
        file -> writeBody(header, payloadRows, file),
        collector.result(),
        memory);
  }

  private void writeBody(TableHeader header, RowList payloadRows, MemoryBlock file) {
    header.write(file);
    TableHeader.bucketLine(groups.size(), header.bucketBits())
        .write(buckets, new PackedField.Accessor(header.buckets(), file));
    TableHeader.startLine(rows, groups.size())
        .write(starts, new PackedField.Accessor(header.starts(), file));
    writeColumns(groups, key, header, file);
    writeColumns(payloadRows, payload, header, file);
    symbolWriter.write(header.symbolStarts(), file);
  }

  private void listBuckets(int bucketBits) {
    BucketDirectoryWriter directory = new BucketDirectoryWriter(buckets, bucketBits);
    KeyColumns hashed = KeyColumns.leading(key.stream().map(types::get).toList(), key.size());
    groups.forEachBlock(
        0,
        (keys, count) -> {
          hashed.hashAll(keys, count, numbers);
          directory.add(numbers, count);
        });
    directory.finish();
  }

  /** What a probe reads together is interleaved. Without a key, each column lies by itself. */
  private TableHeader layOut(TableLayout layout, int bucketBits) {
    int count = groups.size();
    PackedField directory =
        layout.place(buckets.size(), TableHeader.bucketLine(count, bucketBits).range(buckets));
    List<ValueRange> ofGroup = new ArrayList<>();
    ofGroup.add(TableHeader.startLine(rows, count).range(starts));
    key.forEach(column -> ofGroup.add(bounds.get(column)));
    List<ValueRange> ofRow = payload.stream().map(bounds::get).toList();
    boolean oneRowEach = count == rows && !key.isEmpty();
    if (oneRowEach) {
      ofGroup.addAll(ofRow);
    }
    List<PackedField> fields = layout.place(count + 1, ofGroup);
    if (key.isEmpty()) {
      ofRow.forEach(range -> fields.add(layout.place(rows, range)));
    } else if (!oneRowEach) {
      fields.addAll(layout.place(rows, ofRow));
    }
    PackedField firstRows = fields.removeFirst();
    PackedField[] columns = new PackedField[types.size()];
    key.forEach(column -> columns[column] = fields.removeFirst());
    payload.forEach(column -> columns[column] = fields.removeFirst());
    return new TableHeader(
        rows,
        count,
        bucketBits,
        types,
        key,
        List.of(columns),
        Collections.nCopies(types.size(), PackedField.EMPTY),
        directory,
        firstRows,
        layout.place(symbolWriter));
  }

  private void writeColumns(
      RowList from, List<Integer> columns, TableHeader header, MemoryBlock file) {
    for (int first = 0; first < from.size(); first += numbers.length) {
      int count = Math.min(numbers.length, from.size() - first);
      for (int i = 0; i < columns.size(); i++) {
        from.read(i, first, count, numbers);
        new PackedField.Accessor(header.columns().get(columns.get(i)), file)
            .write(first, stored(columns.get(i), numbers, count), count);
      }
    }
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
    starts.close();
    buckets.close();
    payloads.close();
  }
}
