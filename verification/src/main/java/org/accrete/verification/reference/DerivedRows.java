package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Relation.Mark;

/** One relation. It keeps every row ever derived, and merges only when it is read. */
final class DerivedRows {
  private final Mark mark;
  private final Set<List<Value>> derived = new LinkedHashSet<>();
  private Set<List<Value>> rows = Set.of();
  private final Map<List<Integer>, Map<List<Value>, List<List<Value>>>> indexes = new HashMap<>();

  DerivedRows(Mark mark) {
    this.mark = mark;
  }

  /** Another with the rows derived so far, none of them published. */
  DerivedRows copy() {
    DerivedRows copy = new DerivedRows(mark);
    copy.derived.addAll(derived);
    return copy;
  }

  /** The row stays unseen until {@link #publish}. */
  void add(List<Value> row) {
    derived.add(row);
  }

  /** Says whether readers now see something else than before. */
  boolean publish() {
    Set<List<Value>> before = rows;
    rows = mark.improves() ? merged() : new LinkedHashSet<>(derived);
    indexes.clear();
    return !rows.equals(before);
  }

  Set<List<Value>> rows() {
    return rows;
  }

  List<List<Value>> matching(List<Integer> columns, List<Value> key) {
    return indexes.computeIfAbsent(columns, this::index).getOrDefault(key, List.of());
  }

  private Map<List<Value>, List<List<Value>>> index(List<Integer> columns) {
    return rows.stream()
        .collect(Collectors.groupingBy(row -> columns.stream().map(row::get).toList()));
  }

  private Set<List<Value>> merged() {
    Map<List<Value>, NavigableSet<Value>> groups = new LinkedHashMap<>();
    for (List<Value> row : derived) {
      List<Value> key = row.subList(0, row.size() - 1);
      groups.computeIfAbsent(key, _ -> new TreeSet<>()).add(row.getLast());
    }
    Set<List<Value>> merged = new LinkedHashSet<>();
    groups.forEach((key, values) -> {
      List<Value> row = new ArrayList<>(key);
      row.add(
          switch (mark) {
            case MIN -> values.first();
            case MAX -> values.last();
            default -> Value.of(values.size());
          });
      merged.add(row);
    });
    return merged;
  }
}
