package org.accrete.verification.reference;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.accrete.verification.reference.StageInterpreter.pick;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal.Aggregate.Function;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.plan.Window;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableImage;

/** A table as a {@link StageInterpreter} holds it: for each partition, the rows under each key. */
record InterpretedTable(Table table, List<Map<List<Value>, List<List<Value>>>> partitions) {
  static InterpretedTable of(
      long id, List<Type> types, Route route, List<Integer> key, List<List<List<Value>>> parts) {
    List<List<Value>> rows = parts.stream().flatMap(List::stream).toList();
    try (TableImage image = TableImage.unordered(RowBlocks.of(types, rows), new NativeMemory())) {
      var grouped = parts.stream().map(part -> grouped(part, key)).toList();
      Statistics all = image.statistics();
      long groups = key.isEmpty() ? all.groups() : grouped.stream().mapToLong(Map::size).sum();
      Statistics statistics =
          new Statistics(
              all.rows(), all.digest(), all.sketches(), all.sample(), all.bounds(), groups);
      return new InterpretedTable(new Table(id, types, route, key, statistics), grouped);
    }
  }

  /** The rows of a table's segments. Runs that have a key are merged, so a repeated row is one. */
  static InterpretedTable union(Table table, Map<Long, InterpretedTable> all) {
    List<InterpretedTable> segments = table.segments().stream().map(all::get).toList();
    if (segments.size() == 1) {
      return segments.getFirst();
    }
    List<Map<List<Value>, List<List<Value>>>> merged = new ArrayList<>();
    for (int partition = 0; partition < segments.getFirst().partitions.size(); partition++) {
      Collection<List<Value>> rows =
          table.key().isEmpty() ? new ArrayList<>() : new LinkedHashSet<>();
      for (InterpretedTable segment : segments) {
        rows.addAll(segment.scan(partition, false));
      }
      merged.add(grouped(List.copyOf(rows), table.key()));
    }
    return new InterpretedTable(table, merged);
  }

  static InterpretedTable seal(long id, Store store, Seal seal, List<List<List<Value>>> parts) {
    if (seal.window().isPresent()) {
      var sealed = parts.stream().map(part -> apply(seal.window().get(), part)).toList();
      return of(id, store.readTypes(), new Route.Anywhere(), List.of(), sealed)
          .madeBy(seal.derivation());
    } else if (seal.reduction().isEmpty()) {
      return of(id, store.readTypes(), store.route(), seal.key(), parts).madeBy(seal.derivation());
    }
    Reduction reduction = seal.reduction().get();
    List<List<List<Value>>> reduced = new ArrayList<>();
    for (List<List<Value>> part : parts) {
      List<List<Value>> rows = new ArrayList<>();
      grouped(part, IntStream.range(0, reduction.groupColumns()).boxed().toList())
          .forEach((key, group) -> rows.addAll(reduce(reduction, key, group, reduced.size())));
      reduced.add(rows);
    }
    List<Type> types = reduction.reducedTypes(store.types());
    return of(id, types, store.route(), seal.key(), reduced).madeBy(seal.derivation());
  }

  private static List<List<Value>> apply(Window window, List<List<Value>> part) {
    List<List<Value>> sorted = part.stream().sorted(SortedRows.by(window.order())).toList();
    if (!(window instanceof Window.RunningTotal(int groupColumns, _, long limit, _))) {
      return sorted;
    }
    SymbolDictionary none = new SymbolDictionary();
    Map<List<Value>, Long> weights = new HashMap<>();
    List<List<Value>> kept = new ArrayList<>();
    for (List<Value> row : sorted) {
      long weight = row.getLast().encode(none);
      long after =
          row.get(groupColumns - 1).encode(none)
              + weights.merge(row.subList(0, groupColumns), weight, Long::sum);
      if (after >= Math.min(1, weight) && after - weight < limit) {
        kept.add(extended(row.subList(0, row.size() - 1), Value.of(after - weight)));
      }
    }
    return kept;
  }

  InterpretedTable madeBy(Derivation derivation) {
    return new InterpretedTable(table.madeBy(derivation), partitions);
  }

  /** A part is not reduced at all here: it is the values themselves, numbered. */
  private static List<List<Value>> reduce(
      Reduction reduction, List<Value> key, List<List<Value>> group, int partition) {
    SymbolDictionary symbols = new SymbolDictionary();
    boolean counts = reduction.function() == Reduction.Function.COUNT;
    List<Long> bits =
        group.stream().map(row -> counts ? 0 : row.getLast().encode(symbols)).toList();
    List<List<Value>> rows = new ArrayList<>();
    if (reduction.phase() == Reduction.Phase.PARTIAL) {
      for (long each : bits) {
        Value number = Value.of((long) partition << Integer.SIZE | rows.size());
        rows.add(
            extended(
                reduction.addsValues() ? extended(key, number, number) : key,
                number,
                Value.of(each)));
      }
      return rows;
    }
    Type type = reduction.type();
    List<Value> values = bits.stream().map(each -> Value.decode(type, each, symbols)).toList();
    try {
      Function function = Function.valueOf(reduction.function().name());
      return Aggregates.of(function, 0, type, values).stream()
          .map(result -> extended(key, result, Value.of(0)))
          .toList();
    } catch (UndefinedValue _) {
      Value zero =
          Value.decode(
              reduction.reducedTypes(Collections.nCopies(key.size(), type)).get(key.size()),
              0,
              symbols);
      return List.of(extended(key, zero, Value.of(1)));
    }
  }

  private static List<Value> extended(List<Value> key, Value... rest) {
    return Stream.concat(key.stream(), Stream.of(rest)).toList();
  }

  private static Map<List<Value>, List<List<Value>>> grouped(
      List<List<Value>> rows, List<Integer> key) {
    return rows.stream().collect(groupingBy(row -> pick(row, key), LinkedHashMap::new, toList()));
  }

  List<List<Value>> scan(int partition, boolean keysOnly) {
    return partitions.get(partition).values().stream()
        .flatMap(group -> keysOnly ? group.stream().limit(1) : group.stream())
        .toList();
  }

  List<List<Value>> find(int partition, List<Value> key) {
    if (key.size() != table.key().size()) {
      throw new AssertionError("a probe by " + key + " of a table keyed by " + table.key());
    }
    return partitions.get(partition).getOrDefault(key, List.of());
  }

  List<List<Value>> rows() {
    return partitions.stream()
        .flatMap(part -> part.values().stream())
        .flatMap(List::stream)
        .toList();
  }
}
