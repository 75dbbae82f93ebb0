package org.accrete.core.rows;

import java.util.List;

/** A column by which rows are ordered. Symbols go by their bytes. */
public record SortKey(int column, boolean descending) {
  public static List<SortKey> ascending(List<Integer> columns) {
    return columns.stream().map(column -> new SortKey(column, false)).toList();
  }
}
