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
      List<Bounds> bounds,
      int rows,
      int groups,
      SymbolPlaces symbols) {
    size = Header.bytes(types.size(), key.size());
    int bucketBits = Key.bitsFor(groups / GROUPS_PER_BUCKET);
    Field buckets = place((1 << bucketBits) + 1, List.of(Bounds.upTo(groups))).getFirst();

    List<Integer> payload = Key.others(types.size(), key);
    List<Bounds> groupRecord = new ArrayList<>();
    groupRecord.add(Bounds.upTo(groups < rows ? rows : 0));
    key.forEach(column -> groupRecord.add(bounds.get(column)));
    List<Bounds> rowRecord = payload.stream().map(bounds::get).toList();
    List<Field> fields = new ArrayList<>();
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
    Field starts = fields.removeFirst();
    Field[] columns = new Field[types.size()];
    key.forEach(column -> columns[column] = fields.removeFirst());
    payload.forEach(column -> columns[column] = fields.removeFirst());

    Field symbolStarts = place(symbols.size() + 1, List.of(Bounds.upTo(Long.MAX_VALUE))).getFirst();
    size += symbols.textBytes();
    header =
        new Header(
            rows, groups, bucketBits, types, key, List.of(columns), buckets, starts, symbolStarts);
  }

  /** The columns that each lie by themselves: all of them if there is no key, or else none. */
  List<Field> stripes() {
    return header.key().isEmpty() ? header.columns() : List.of();
  }

  /** The file's size. The number of stripes is its spare word. */
  long bytes() {
    return size + Stripe.listBytes(stripes().size());
  }

  /** Appends {@code count} records to the file, and returns their fields. */
  private List<Field> place(int count, List<Bounds> record) {
    int stride = record.stream().mapToInt(Bounds::width).sum();
    List<Field> fields = new ArrayList<>();
    long offset = size;
    for (Bounds range : record) {
      fields.add(range.field(offset, stride, count));
      offset += range.width();
    }
    size += (long) stride * count;
    return fields;
  }
}
