package org.accrete.base.table;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.base.columns.Packing;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Rows;

/** Lays rows out as {@link Header} describes, each column in as few bytes as its range needs. */
public final class TableWriter {
  private static final int GROUPS_PER_BUCKET = 2;

  private final Rows rows;
  private final List<Type> types;
  private final List<Integer> keyColumns;
  private final Key key;
  private final int[] payload;
  private final boolean[] isSymbol;
  private final Symbols symbols;
  private final Map<Long, Integer> symbolPlaces = new LinkedHashMap<>();
  private long size;

  private record Extent(long base, int width) {}

  private TableWriter(Rows rows, List<Type> types, List<Integer> keyColumns, Symbols symbols) {
    this.rows = rows;
    this.types = types;
    this.keyColumns = keyColumns;
    this.symbols = symbols;
    key = new Key(types, keyColumns);
    payload = IntStream.range(0, types.size()).filter(c -> !keyColumns.contains(c)).toArray();
    isSymbol = new boolean[types.size()];
    for (int column = 0; column < isSymbol.length; column++) {
      isSymbol[column] = types.get(column) == Type.SYMBOL;
    }
    size = Header.bytes(types.size(), keyColumns.size());
  }

  /** Writes loaded rows as they come, column after column. */
  public static TableImage segment(RowBlock block, Memory memory) {
    try (Rows rows = new Rows(memory, block.types().size())) {
      rows.append(block.columns(), block.rows());
      Statistics statistics = Survey.of(rows, block.types(), block.symbols());
      return write(rows, block.types(), List.of(), statistics, block.symbols(), memory);
    }
  }

  /** Writes rows that, unless the key is empty, are in the order that {@link Grouping} gives. */
  public static TableImage write(
      Rows rows,
      List<Type> types,
      List<Integer> key,
      Statistics statistics,
      Symbols symbols,
      Memory memory) {
    TableWriter writer = new TableWriter(rows, types, key, symbols);
    Header header = writer.layOut();
    MemorySegment file = memory.allocate(writer.size + Long.BYTES);
    header.write(file);
    writer.writeBuckets(header, file.address());
    writer.writeGroups(header, file.address());
    writer.writePayload(header, file.address());
    writer.writeSymbols(header, file);
    return new TableImage(file, statistics, memory);
  }

  private Header layOut() {
    int groups = 0;
    for (int row = 0; row < rows.size(); row = endOfGroup(row)) {
      groups++;
    }
    int bucketBits = Key.bitsFor(groups / GROUPS_PER_BUCKET);
    Field buckets = place((1 << bucketBits) + 1, List.of(upTo(groups))).getFirst();

    List<Extent> groupRecord =
        new ArrayList<>(List.of(upTo(groups < rows.size() ? rows.size() : 0)));
    keyColumns.forEach(column -> groupRecord.add(extent(column)));
    List<Extent> rowRecord = Arrays.stream(payload).mapToObj(this::extent).toList();
    List<Field> fields = new ArrayList<>();
    if (payloadFollowsKey(groups)) {
      groupRecord.addAll(rowRecord);
      fields.addAll(place(groups, groupRecord));
    } else {
      fields.addAll(place(groups + 1, groupRecord));
      if (keyColumns.isEmpty()) {
        rowRecord.forEach(extent -> fields.addAll(place(rows.size(), List.of(extent))));
      } else {
        fields.addAll(place(rows.size(), rowRecord));
      }
    }
    Field starts = fields.removeFirst();
    Field[] columns = new Field[types.size()];
    IntStream.concat(Arrays.stream(key.columns()), Arrays.stream(payload))
        .forEachOrdered(column -> columns[column] = fields.removeFirst());

    Field symbolStarts = place(symbolPlaces.size() + 1, List.of(upTo(Long.MAX_VALUE))).getFirst();
    size += symbolPlaces.keySet().stream().mapToLong(id -> symbols.bytes(id).length).sum();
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

  private boolean payloadFollowsKey(int groups) {
    return groups == rows.size() && !keyColumns.isEmpty();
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

  private Extent extent(int column) {
    long least = rows.size() == 0 ? 0 : stored(0, column);
    long greatest = least;
    for (int row = 1; row < rows.size(); row++) {
      long value = stored(row, column);
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    return new Extent(least, Packing.width(greatest - least));
  }

  private long stored(int row, int column) {
    long value = rows.get(row, column);
    return isSymbol[column] ? symbolPlaces.computeIfAbsent(value, _ -> symbolPlaces.size()) : value;
  }

  private int endOfGroup(int start) {
    int end = keyColumns.isEmpty() ? rows.size() : start + 1;
    while (end < rows.size() && rows.agree(start, end, key.columns())) {
      end++;
    }
    return end;
  }

  private void writeBuckets(Header header, long address) {
    Field.Placed buckets = new Field.Placed(header.buckets(), address);
    int bucket = 0;
    for (int row = 0, group = 0; row < rows.size(); row = endOfGroup(row), group++) {
      for (int last = Key.bucket(key.hash(rows, row), header.bucketBits()); bucket <= last; ) {
        buckets.set(bucket++, group);
      }
    }
    while (bucket < header.buckets().count()) {
      buckets.set(bucket++, header.groups());
    }
  }

  private void writeGroups(Header header, long address) {
    Field.Placed starts = new Field.Placed(header.starts(), address);
    Field.Placed[] columns = placed(header, address);
    boolean withPayload = payloadFollowsKey(header.groups());
    for (int row = 0, group = 0; row < rows.size(); row = endOfGroup(row), group++) {
      starts.set(group, row);
      writeRecord(columns, key.columns(), group, row);
      if (withPayload) {
        writeRecord(columns, payload, group, row);
      }
    }
    starts.set(header.groups(), rows.size());
  }

  private void writePayload(Header header, long address) {
    Field.Placed[] columns = placed(header, address);
    if (keyColumns.isEmpty()) {
      for (int column : payload) {
        for (int row = 0; row < rows.size(); row++) {
          columns[column].set(row, stored(row, column));
        }
      }
    } else if (!payloadFollowsKey(header.groups())) {
      for (int row = 0; row < rows.size(); row++) {
        writeRecord(columns, payload, row, row);
      }
    }
  }

  private void writeRecord(Field.Placed[] fields, int[] columns, int position, int row) {
    for (int column : columns) {
      fields[column].set(position, stored(row, column));
    }
  }

  private void writeSymbols(Header header, MemorySegment file) {
    Field field = header.symbolStarts();
    Field.Placed starts = new Field.Placed(field, file.address());
    long at = field.offset() + (long) field.stride() * field.count();
    int place = 0;
    for (long id : symbolPlaces.keySet()) {
      byte[] bytes = symbols.bytes(id);
      starts.set(place++, at);
      file.asSlice(at).copyFrom(MemorySegment.ofArray(bytes));
      at += bytes.length;
    }
    starts.set(place, at);
  }

  private static Field.Placed[] placed(Header header, long address) {
    return header.columns().stream()
        .map(field -> new Field.Placed(field, address))
        .toArray(Field.Placed[]::new);
  }
}
