package org.accrete.core.table;

import java.util.ArrayList;
import java.util.List;

/** Decides where the fields of a table file go, one after another. */
final class TableLayout {
  private long size;

  TableLayout(int arity, int keyArity) {
    size = TableHeader.bytes(arity, keyArity);
  }

  /** Appends {@code count} values to the file. */
  PackedField place(int count, ValueRange range) {
    return place(count, List.of(range)).getFirst();
  }

  /** Appends {@code count} records to the file, and returns their fields. */
  List<PackedField> place(int count, List<ValueRange> record) {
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

  /** Appends the list of symbols, which ends the body, and returns where each symbol starts. */
  PackedField place(FileSymbolWriter symbols) {
    PackedField starts = place(symbols.size() + 1, ValueRange.upTo(Long.MAX_VALUE));
    size += symbols.textBytes();
    return starts;
  }

  /** The file's size, less its {@link BlockChecksums}. */
  long bodyBytes() {
    return size;
  }
}
