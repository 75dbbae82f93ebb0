package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.core.rows.Ordering;
import org.accrete.core.rows.SortKey;

/** What an order and a limit mean. */
public final class SortedRows {
  private SortedRows() {}

  public static Comparator<List<Value>> by(List<SortKey> keys) {
    Comparator<List<Value>> order = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<List<Value>> ascending = Comparator.comparing(row -> row.get(key.column()));
      order = order.thenComparing(key.descending() ? ascending.reversed() : ascending);
    }
    return order;
  }

  /** The rows that are kept, in order. */
  public static List<List<Value>> of(Collection<List<Value>> rows, Ordering ordering) {
    Map<List<Value>, Long> seen = new HashMap<>();
    List<List<Value>> kept = new ArrayList<>();
    for (List<Value> row : rows.stream().sorted(by(ordering.keys())).toList()) {
      if (seen.merge(ordering.per().stream().map(row::get).toList(), 1L, Long::sum)
          <= ordering.limit()) {
        kept.add(row);
      }
    }
    return kept;
  }
}
