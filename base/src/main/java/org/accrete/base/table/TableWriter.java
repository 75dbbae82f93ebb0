package org.accrete.base.table;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.base.columns.Packing;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Selection;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Rows;

/** Lays rows out as {@link Header} describes, each column in as few bytes as its range needs. */
public final class TableWriter {
  private static final int GROUPS_PER_BUCKET = 2;
  private static final int BLOCK_ROWS = 1024;

  private final Rows rows;
  private final List<Type> types;
  private final List<Integer> keyColumns;
  private final Key key;
  private final int[] payload;
  private final Symbols symbols;
  private final Map<Long, Integer> symbolPlaces = new LinkedHashMap<>();

  /** One block of rows, and which of them begin groups. */
  private final long[][] block;

  private final int[] leaders;
  private final long[] numbers;
  private final Survey survey;
  private long size;

  private record Extent(long base, int width) {}

  /** The least and greatest values so far, until they need a whole word anyway. */
  private static final class Range {
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;

    void widen(long[] values, int count) {
      if (extent().width() == Long.BYTES) {
        return;
      }
      for (int i = 0; i < count; i++) {
        // These branches are almost never taken, which makes them quicker than min and max.
        if (values[i] < least) {
          least = values[i];
        }
        if (values[i] > greatest) {
          greatest = values[i];
        }
      }
    }

    Extent extent() {
      return new Extent(least, Packing.width(greatest - least));
    }
  }

  private TableWriter(Rows rows, List<Type> types, List<Integer> keyColumns, Symbols symbols) {
    this.rows = rows;
    this.types = types;
    this.keyColumns = keyColumns;
    this.symbols = symbols;
    key = new Key(types, keyColumns);
    payload = IntStream.range(0, types.size()).filter(c -> !keyColumns.contains(c)).toArray();
    int blockRows = Math.min(BLOCK_ROWS, rows.size());
    block = new long[types.size()][blockRows];
    leaders = new int[blockRows];
    numbers = new long[blockRows];
    survey = new Survey(rows.size(), types.size(), blockRows);
    size = Header.bytes(types.size(), keyColumns.size());
  }

  /** Writes loaded rows as they come, column after column. */
  public static TableImage segment(RowBlock block, Memory memory) {
    try (Rows rows = new Rows(memory, block.types().size())) {
      rows.append(block.columns(), block.rows());
      return write(rows, block.types(), List.of(), block.symbols(), memory);
    }
  }

  /** Writes rows that, unless the key is empty, are in the order that {@link Grouping} gives. */
  public static TableImage write(
      Rows rows,
      List<Type> types,
      List<Integer> key,
      Symbols symbols,
      Memory memory) {
    TableWriter writer = new TableWriter(rows, types, key, symbols);
    Header header = writer.measure();
    MemorySegment file = memory.allocate(writer.size + Long.BYTES);
    header.write(file);
    writer.fill(header, file.address());
    writer.writeSymbols(header.symbolStarts(), file);
    return new TableImage(file, writer.survey.result(), memory);
  }

  /** The first pass surveys the rows, counts the groups, and finds each column's range. */
  private Header measure() {
    List<Range> ranges = Stream.generate(Range::new).limit(block.length).toList();
    int groups = 0;
    for (int first = 0; first < rows.size(); first += BLOCK_ROWS) {
      int count = readBlock(first);
      survey.add(new RowBlock(types, block, count, symbols));
      groups += findLeaders(first, count);
      for (int column = 0; column < block.length; column++) {
        ranges.get(column).widen(stored(column, count), count);
      }
    }
    return layOut(groups, ranges.stream().map(Range::extent).toList());
  }

  private Header layOut(int groups, List<Extent> extents) {
    int bucketBits = Key.bitsFor(groups / GROUPS_PER_BUCKET);
    Field buckets = place((1 << bucketBits) + 1, List.of(upTo(groups))).getFirst();

    List<Extent> groupRecord = new ArrayList<>();
    groupRecord.add(upTo(groups < rows.size() ? rows.size() : 0));
    keyColumns.forEach(column -> groupRecord.add(extents.get(column)));
    List<Extent> rowRecord = Arrays.stream(payload).mapToObj(extents::get).toList();
    List<Field> fields = new ArrayList<>();
    if (keyColumns.isEmpty()) {
      fields.addAll(place(groups + 1, groupRecord));
      rowRecord.forEach(extent -> fields.addAll(place(rows.size(), List.of(extent))));
    } else if (groups == rows.size()) {
      groupRecord.addAll(rowRecord);
      fields.addAll(place(groups + 1, groupRecord));
    } else {
      fields.addAll(place(groups + 1, groupRecord));
      fields.addAll(place(rows.size(), rowRecord));
    }
    Field starts = fields.removeFirst();
    Field[] columns = new Field[types.size()];
    IntStream.concat(Arrays.stream(key.columns()), Arrays.stream(payload))
        .forEachOrdered(column -> columns[column] = fields.removeFirst());

    Field symbolStarts = place(symbolPlaces.size() + 1, List.of(upTo(Long.MAX_VALUE))).getFirst();
    size += symbolPlaces.keySet().stream().mapToLong(symbols::length).sum();
    return new Header(
        rows.size(),
        groups,
        bucketBits,
        types,
        keyColumns,
        List.of(columns),
        buckets,
        starts,
        symbolStarts);
  }

  /** Appends {@code count} records to the file's layout, and returns their fields. */
  private List<Field> place(int count, List<Extent> record) {
    int stride = record.stream().mapToInt(Extent::width).sum();
    List<Field> fields = new ArrayList<>();
    long offset = size;
    for (Extent extent : record) {
      fields.add(new Field(offset, stride, count, extent.base(), extent.width()));
      offset += extent.width();
    }
    size += (long) stride * count;
    return fields;
  }

  private static Extent upTo(long greatest) {
    return new Extent(0, Packing.width(greatest));
  }

  /** The second pass writes everything but the symbols. */
  private void fill(Header header, long address) {
    Field.Placed starts = new Field.Placed(header.starts(), address);
    Directory directory = new Directory(new Field.Placed(header.buckets(), address), header);
    int group = 0;
    for (int first = 0; first < rows.size(); first += BLOCK_ROWS) {
      int count = readBlock(first);
      int groups = findLeaders(first, count);
      for (int column : payload) {
        placed(header, column, address).write(first, stored(column, count), count);
      }
      for (int column : key.columns()) {
        Selection.gather(block[column], leaders, groups, block[column]);
      }
      key.hashAll(block, groups, numbers);
      directory.add(numbers, groups);
      for (int column : key.columns()) {
        placed(header, column, address).write(group, stored(column, groups), groups);
      }
      for (int i = 0; i < groups; i++) {
        numbers[i] = (long) first + leaders[i];
      }
      starts.write(group, numbers, groups);
      group += groups;
    }
    starts.write(group, new long[] {rows.size()}, 1);
    directory.finish();
  }

  private int readBlock(int first) {
    int count = Math.min(BLOCK_ROWS, rows.size() - first);
    rows.read(first, count, block);
    return count;
  }

  private int findLeaders(int first, int count) {
    Arrays.fill(numbers, 0);
    for (int column : key.columns()) {
      long[] values = block[column];
      for (int i = 1; i < count; i++) {
        numbers[i] |= values[i] ^ values[i - 1];
      }
    }
    numbers[0] = first > 0 && rows.agree(first - 1, first, key.columns()) ? 0 : 1;
    return Selection.nonZero(numbers, count, leaders);
  }

  /** A column of the block, with its symbols replaced by their places in the file. */
  private long[] stored(int column, int count) {
    long[] values = block[column];
    if (types.get(column) == Type.SYMBOL) {
      for (int i = 0; i < count; i++) {
        values[i] = symbolPlaces.computeIfAbsent(values[i], _ -> symbolPlaces.size());
      }
    }
    return values;
  }

  private void writeSymbols(Field field, MemorySegment file) {
    long[] starts = new long[field.count()];
    starts[0] = field.offset() + (long) field.stride() * field.count();
    symbolPlaces.forEach((id, place) -> {
      byte[] bytes = symbols.bytes(id);
      file.asSlice(starts[place]).copyFrom(MemorySegment.ofArray(bytes));
      starts[place + 1] = starts[place] + bytes.length;
    });
    new Field.Placed(field, file.address()).write(0, starts, starts.length);
  }

  private static Field.Placed placed(Header header, int column, long address) {
    return new Field.Placed(header.columns().get(column), address);
  }
}
