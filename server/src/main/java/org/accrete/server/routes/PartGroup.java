package org.accrete.server.routes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.accrete.control.api.QueryResult;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.table.LiveRows;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;

/** Rows that are numbered together: one part, or all of a partition that has tombstones. */
record PartGroup(List<Part> parts, List<Part> removed) {
  static PartGroup of(Part part) {
    return new PartGroup(List.of(part), List.of());
  }

  static List<PartGroup> of(QueryResult.Relation relation) {
    Map<Integer, List<Part>> removed = byPartition(relation.removed());
    Map<Integer, List<Part>> parts = byPartition(relation.parts());
    List<PartGroup> groups = new ArrayList<>();
    relation.parts().stream()
        .filter(part -> !removed.containsKey(part.partition()))
        .forEach(part -> groups.add(of(part)));
    removed.forEach((partition, tombstones) ->
        groups.add(new PartGroup(parts.getOrDefault(partition, List.of()), tombstones)));
    return groups;
  }

  long rows() {
    return parts.stream().mapToLong(Part::rows).sum()
        - removed.stream().mapToLong(Part::rows).sum();
  }

  RowBlock read(Function<Part, TableFile> open, long from, int count) {
    return removed.isEmpty()
        ? open.apply(parts.getFirst()).read(Math.toIntExact(from), count)
        : new LiveRows(parts.stream().map(open).toList(), removed.stream().map(open).toList())
            .read(from, count);
  }

  private static Map<Integer, List<Part>> byPartition(List<Part> parts) {
    return parts.stream()
        .filter(part -> part.rows() > 0)
        .collect(Collectors.groupingBy(Part::partition, TreeMap::new, Collectors.toList()));
  }
}
