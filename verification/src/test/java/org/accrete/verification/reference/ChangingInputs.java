package org.accrete.verification.reference;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.accrete.compiler.planner.ClusteringPlanner;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Table;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;

/**
 * Brings an example's rows to an interpreted data set a few at a time and in any order. Meanwhile
 * rows are repeated and taken out by tombstones, segments are compacted, and relations replaced.
 */
final class ChangingInputs {
  private final Example example;
  private final InterpretedQuery query;
  private final Random random;
  private final Map<String, Input> inputs = new TreeMap<>();

  private final class Input {
    final String name;
    final List<List<Value>> all;
    final Set<List<Value>> present = new LinkedHashSet<>();
    final Set<List<Value>> removed = new HashSet<>();
    final boolean isClustered = random.nextInt(4) > 0;

    Input(String name) {
      this.name = name;
      all = example.inputs().getOrDefault(name, List.of()).stream().distinct().toList();
    }

    void replace(double share) {
      query.stored.remove(name);
      present.clear();
      removed.clear();
      append(share);
    }

    void append(double share) {
      List<List<Value>> rows =
          some(all, share).stream().filter(row -> !removed.contains(row)).toList();
      if (present.isEmpty() && removed.isEmpty()) {
        query.stored.remove(name);
      }
      if (!rows.isEmpty() || !query.stored.containsKey(name)) {
        store(name, rows);
        present.addAll(rows);
      }
    }

    void remove(double share) {
      List<List<Value>> rows = some(present, share);
      if (!rows.isEmpty()) {
        store(StoredNames.removed(segments().getFirst().span().orElseThrow().relation()), rows);
        rows.forEach(present::remove);
        removed.addAll(rows);
      }
    }

    void compact() {
      if (segments().size() > 1) {
        int from = random.nextInt(segments().size() - 1);
        query.stored.put(
            name,
            query.compacted(segments(), from, random.nextInt(from + 2, segments().size() + 1)));
      }
    }

    private List<Table> segments() {
      return Objects.requireNonNull(query.stored.get(name));
    }

    private void store(String under, List<List<Value>> rows) {
      List<Type> types = example.program().relation(name).types();
      if (isClustered) {
        query.loadClustered(under, types, rows, ClusteringPlanner.DEFAULT_KEY);
      } else {
        query.load(under, types, rows);
      }
    }
  }

  ChangingInputs(Example example, InterpretedQuery query, Random random) {
    this.example = example;
    this.query = query;
    this.random = random;
    new TreeSet<>(example.inputs().keySet()).forEach(name -> inputs.put(name, new Input(name)));
    inputs.values().forEach(input -> input.replace(random.nextInt(8) == 0 ? 0 : 0.6));
  }

  void change() {
    for (Input input : inputs.values()) {
      do {
        switch (random.nextInt(16)) {
          case 0 -> input.replace(random.nextDouble());
          case 1, 2 -> input.compact();
          case 3, 4, 5 -> input.remove(0.15);
          case 6, 7 -> {}
          default -> input.append(0.25);
        }
      } while (random.nextInt(4) == 0);
    }
  }

  /** Empty if the reference cannot tell. */
  Optional<Outcome> expected() {
    Map<String, List<List<Value>>> rows = new TreeMap<>();
    inputs.forEach((name, input) -> rows.put(name, List.copyOf(input.present)));
    try {
      return Optional.of(Example.of(example.text(), rows, ExampleSize.DEEP).expected());
    } catch (Undecided _) {
      return Optional.empty();
    }
  }

  private List<List<Value>> some(Collection<List<Value>> rows, double share) {
    return rows.stream().filter(_ -> random.nextDouble() < share).toList();
  }
}
