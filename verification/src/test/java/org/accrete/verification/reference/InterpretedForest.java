package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.accrete.core.plan.Source;

/** What a {@link Source.LocalComponents} means in one partition. */
final class InterpretedForest {

  private InterpretedForest() {}

  static List<List<Value>> rows(
      Source.LocalComponents localComponents, List<List<Value>> links, Comparator<Value> order) {
    List<List<Value>> rows = new ArrayList<>();
    int keys = localComponents.bindings().size() - 2;
    if (keys > 0) {
      return links.stream()
          .map(link ->
              Stream.concat(link.stream().limit(keys), link.stream().skip(keys).sorted(order))
                  .toList())
          .toList();
    }
    for (int first = 0; first < links.size(); first += localComponents.chunkLinks()) {
      int end = Math.min(links.size(), first + localComponents.chunkLinks());
      for (List<Value> tree : trees(links.subList(first, end))) {
        Value centre = Collections.max(tree, order);
        tree.stream()
            .filter(vertex -> tree.size() == 1 || !vertex.equals(centre))
            .forEach(vertex -> rows.add(List.of(vertex, centre)));
      }
    }
    return rows;
  }

  /** Moves the smaller tree's vertices into the larger. */
  private static List<List<Value>> trees(List<List<Value>> links) {
    Map<Value, List<Value>> treeOf = new LinkedHashMap<>();
    for (List<Value> link : links) {
      List<List<Value>> ends =
          link.stream()
              .map(end -> treeOf.computeIfAbsent(end, _ -> new ArrayList<>(List.of(end))))
              .sorted(Comparator.comparingInt(List::size))
              .toList();
      if (!Objects.equals(ends.getFirst().getFirst(), ends.getLast().getFirst())) {
        ends.getLast().addAll(ends.getFirst());
        ends.getFirst().forEach(vertex -> treeOf.put(vertex, ends.getLast()));
      }
    }
    return treeOf.entrySet().stream()
        .filter(each -> each.getKey().equals(each.getValue().getFirst()))
        .map(Map.Entry::getValue)
        .toList();
  }
}
