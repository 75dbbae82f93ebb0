package org.accrete.core.table;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.Type;

/** Decides where everything in a table file goes, once its rows have been measured. */
final class TableLayout {
  private static final int GROUPS_PER_BUCKET = 2;

  final TableHeader header;
  private long size;

  TableLayout(
      List<Type> types,
      List<Integer> key,
      List<ValueRange> bounds,
      int rows,
      int groups,
      FileSymbolWriter symbols) {
    size = TableHeader.bytes(types.size(), key.size());
    int bucketBits = KeyColumns.bitsFor(groups / GROUPS_PER_BUCKET);
    PackedField buckets = place((1 << bucketBits) + 1, List.of(ValueRange.upTo(groups))).getFirst();

    List<Integer> payload = KeyColumns.others(types.size(), key);
    List<ValueRange> groupRecord = new ArrayList<>();
    groupRecord.add(ValueRange.upTo(groups < rows ? rows : 0));
    key.forEach(column -> groupRecord.add(bounds.get(column)));
    List<ValueRange> rowRecord = payload.stream().map(bounds::get).toList();
    List<PackedField> fields = new ArrayList<>();
    if (key.isEmpty()) {
      fields.addAll(place(groups + 1, groupRecord));
      rowRecord.forEach(range -> fields.addAll(place(rows, List.of(range))));
    } else if (groups == rows) {
      groupRecord.addAll(rowRecord);
      fields.addAll(place(groups + 1, groupRecord));
    } else {
      fields.addAll(place(groups + 1, groupRecord));
      fields.addAll(place(rows, rowRecord));
    }
    PackedField starts = fields.removeFirst();
    PackedField[] columns = new PackedField[types.size()];
    key.forEach(column -> columns[column] = fields.removeFirst());
    payload.forEach(column -> columns[column] = fields.removeFirst());

    PackedField symbolStarts =
        place(symbols.size() + 1, List.of(ValueRange.upTo(Long.MAX_VALUE))).getFirst();
    size += symbols.textBytes();
    header =
        new TableHeader(
            rows, groups, bucketBits, types, key, List.of(columns), buckets, starts, symbolStarts);
  }

  /** The file's size, less its {@link BlockChecksums}. */
  long bodyBytes() {
    return size;
  }

  /** Appends {@code count} records to the file, and returns their fields. */
  private List<PackedField> place(int count, List<ValueRange> record) {
    int stride = record.stream().mapToInt(ValueRange::width).sum();
    List<PackedField> fields = new ArrayList<>();
    long offset = size;
    for (ValueRange range : record) {
      fields.add(range.field(offset, stride, count));
      offset += range.width();
    }
    size += (long) stride * count;
    return fields;
  }
}
