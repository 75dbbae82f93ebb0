package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.SplitBody;
import org.accrete.compiler.check.SplitRule;
import org.accrete.compiler.check.StronglyConnectedComponents;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;

/** Lists every link between an ordered recursion's keys, and searches them depth first. */
final class KeyCycles {
  private record Key(String relation, List<Value> values) {}

  private final KeyOrder order;
  private final List<SplitRule> rules;
  private final Map<String, DerivedRows> possible = new HashMap<>();
  private final BodySolver solver;

  /** The recursion's relations have only their given rows so far. */
  KeyCycles(KeyOrder order, Function<String, DerivedRows> relations, StepBudget budget) {
    this.order = order;
    rules = order.rules().stream().map(order::split).toList();
    solver =
        new BodySolver(
            name -> possible.containsKey(name) ? possible.get(name) : relations.apply(name),
            budget);
    for (Relation relation : order.relations()) {
      DerivedRows keys = new DerivedRows(Mark.NONE);
      relations
          .apply(relation.name())
          .rows()
          .forEach(
              row -> keys.add(order.keyColumns(relation.name()).stream().map(row::get).toList()));
      possible.put(KeyOrder.possibleKeys(relation.name()), keys);
    }
  }

  /** Whether a key aggregates or negates one that leads back to it. */
  boolean anyIsForbidden() {
    findPossibleKeys();
    Map<Key, Set<Key>> reads = new HashMap<>();
    List<List<Key>> strict = new ArrayList<>();
    for (SplitRule rule : rules) {
      for (SplitBody.Read read : order.reads(rule)) {
        solver.solve(
            read.links(),
            Bindings.NONE,
            found -> {
              Key from = new Key(rule.head().relation(), found.values(rule.key()));
              Key to = new Key(read.atom().relation(), found.values(order.keyOf(read.atom())));
              reads.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
              if (read.isStrict()) {
                strict.add(List.of(from, to));
              }
            });
      }
    }
    Map<Key, Key> leaders = new HashMap<>();
    StronglyConnectedComponents.of(
            List.copyOf(reads.keySet()), key -> reads.getOrDefault(key, Set.of()))
        .forEach(component -> component.forEach(key -> leaders.put(key, component.getFirst())));
    return strict.stream()
        .anyMatch(
            link -> Objects.equals(leaders.get(link.getFirst()), leaders.get(link.getLast())));
  }

  private void findPossibleKeys() {
    possible.values().forEach(DerivedRows::publish);
    do {
      for (SplitRule rule : rules) {
        DerivedRows keys =
            Objects.requireNonNull(possible.get(KeyOrder.possibleKeys(rule.head().relation())));
        solver.solve(
            rule.body().finished(), Bindings.NONE, found -> keys.add(found.values(rule.key())));
      }
    } while (possible.values().stream().map(DerivedRows::publish).toList().contains(true));
  }
}
