package org.accrete.base.table;

import java.util.ArrayList;
import java.util.List;
import org.accrete.base.columns.Type;

/** Decides where everything in a table file goes, once its rows have been measured. */
final class Layout {
  private static final int GROUPS_PER_BUCKET = 2;

  final Header header;
  private long size;

  Layout(
      List<Type> types,
      List<Integer> key,
      List<Extent> extents,
      int rows,
      int groups,
      SymbolPlaces symbols) {
    size = Header.bytes(types.size(), key.size());
    int bucketBits = Key.bitsFor(groups / GROUPS_PER_BUCKET);
    Field buckets = place((1 << bucketBits) + 1, List.of(Extent.upTo(groups))).getFirst();

    List<Integer> payload = Key.others(types.size(), key);
    List<Extent> groupRecord = new ArrayList<>();
    groupRecord.add(Extent.upTo(groups < rows ? rows : 0));
    key.forEach(column -> groupRecord.add(extents.get(column)));
    List<Extent> rowRecord = payload.stream().map(extents::get).toList();
    List<Field> fields = new ArrayList<>();
    if (key.isEmpty()) {
      fields.addAll(place(groups + 1, groupRecord));
      rowRecord.forEach(extent -> fields.addAll(place(rows, List.of(extent))));
    } else if (groups == rows) {
      groupRecord.addAll(rowRecord);
      fields.addAll(place(groups + 1, groupRecord));
    } else {
      fields.addAll(place(groups + 1, groupRecord));
      fields.addAll(place(rows, rowRecord));
    }
    Field starts = fields.removeFirst();
    Field[] columns = new Field[types.size()];
    key.forEach(column -> columns[column] = fields.removeFirst());
    payload.forEach(column -> columns[column] = fields.removeFirst());

    Field symbolStarts = place(symbols.size() + 1, List.of(Extent.upTo(Long.MAX_VALUE))).getFirst();
    size += symbols.textBytes();
    header =
        new Header(
            rows, groups, bucketBits, types, key, List.of(columns), buckets, starts, symbolStarts);
  }

  /** The file's size, with its spare word. */
  long bytes() {
    return size + Long.BYTES;
  }

  /** Appends {@code count} records to the file, and returns their fields. */
  private List<Field> place(int count, List<Extent> record) {
    int stride = record.stream().mapToInt(Extent::width).sum();
    List<Field> fields = new ArrayList<>();
    long offset = size;
    for (Extent extent : record) {
      fields.add(extent.field(offset, stride, count));
      offset += extent.width();
    }
    size += (long) stride * count;
    return fields;
  }
}
