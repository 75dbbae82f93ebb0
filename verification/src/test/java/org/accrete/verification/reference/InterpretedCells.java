package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Source;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Source.Cells} and {@link Source.Contacts} mean. A table that lies beside an index
 * keeps its keys here.
 */
final class InterpretedCells {
  private InterpretedCells() {}

  static List<List<Value>> read(
      Source.Cells source, int partition, Function<Long, InterpretedTable> inputs) {
    // The index is not read, but it must be an input.
    var _ = source.index().map(inputs);
    List<List<Value>> rows = inputs.apply(source.table()).scan(partition, false);
    if (source.labelsOfCells().isPresent()) {
      return replaceLast(
          rows, asMap(inputs.apply(source.labelsOfCells().get()).scan(partition, false))::get);
    }
    return source.relabelling().map(each -> relabel(rows, each, inputs)).orElse(rows);
  }

  static List<List<Value>> read(
      Source.Contacts source, int partition, Function<Long, InterpretedTable> inputs) {
    Optional<UnaryOperator<Value>> components =
        source.relabelling().map(each -> components(each, inputs));
    List<List<Value>> rows = new ArrayList<>();
    for (List<Value> pair : inputs.apply(source.table()).scan(partition, false)) {
      List<Value> row = new ArrayList<>(pair);
      row.add(Value.of(rows.size()));
      components.ifPresent(each -> pair.stream().map(each).forEach(row::add));
      rows.add(row);
    }
    return rows;
  }

  private static UnaryOperator<Value> components(
      Relabelling relabelling, Function<Long, InterpretedTable> inputs) {
    Map<Value, Value> components =
        number(relabelling.contacts().map(inputs).map(InterpretedTable::rows).orElse(List.of()));
    return cell ->
        components.getOrDefault(
            cell, Value.of(Relabelling.alone(((Value.Whole) cell).value().longValue())));
  }

  private static List<List<Value>> relabel(
      List<List<Value>> rows, Relabelling relabelling, Function<Long, InterpretedTable> inputs) {
    List<List<Value>> numbered = replaceLast(rows, components(relabelling, inputs));
    return relabelling
        .labels()
        .map(inputs)
        .map(labels -> replaceLast(numbered, asMap(labels.rows())::get))
        .orElse(numbered);
  }

  private static Map<Value, Value> asMap(List<List<Value>> pairs) {
    return pairs.stream().collect(Collectors.toMap(List::getFirst, List::getLast));
  }

  private static List<List<Value>> replaceLast(
      List<List<Value>> rows, Function<Value, @Nullable Value> by) {
    return rows.stream()
        .flatMap(row ->
            Stream.ofNullable(by.apply(row.getLast()))
                .map(last ->
                    Stream.concat(row.stream().limit(row.size() - 1L), Stream.of(last)).toList()))
        .toList();
  }

  /** By a search from each cell in turn. */
  private static Map<Value, Value> number(List<List<Value>> contacts) {
    Map<Value, List<Value>> neighbours = new TreeMap<>();
    contacts.forEach(pair ->
        pair.forEach(
            cell -> neighbours.computeIfAbsent(cell, _ -> new ArrayList<>()).addAll(pair)));
    Map<Value, Value> components = new HashMap<>();
    int count = 0;
    for (Value least : neighbours.keySet()) {
      Value component = Value.of(count);
      count += components.containsKey(least) ? 0 : 1;
      for (List<Value> open = new ArrayList<>(List.of(least)); !open.isEmpty(); ) {
        Value cell = open.removeLast();
        if (components.putIfAbsent(cell, component) == null) {
          open.addAll(Objects.requireNonNull(neighbours.get(cell)));
        }
      }
    }
    return components;
  }
}
