package org.accrete.verification.simulator.promises;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.program.Relation;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.promises.Observation.Fetched;

/**
 * Promise 5: a snapshot shows nothing beyond the fixpoint, and at least as much as any that had
 * been returned when it was asked for, or that has no higher sequence number.
 */
final class SnapshotsNeverRegress extends QueryPromise {
  private final Map<Long, List<Fetched>> seen = new HashMap<>();

  @Override
  void judge(Observation observation) {
    if (observation instanceof Fetched fetched) {
      long query = fetched.result().query();
      Example example = exampleOf(query);
      if (example.expected() instanceof Outcome.Fixpoint(var fixpoint)) {
        for (Relation output : example.program().outputs()) {
          requireBelow(
              fetched, output, fixpoint.getOrDefault(output.name(), Set.of()), "the fixpoint");
        }
      }
      List<Fetched> others = seen.computeIfAbsent(query, _ -> new ArrayList<>());
      for (Fetched other : others) {
        compare(other, fetched, example);
        compare(fetched, other, example);
      }
      others.add(fetched);
    }
  }

  private void compare(Fetched first, Fetched second, Example example) {
    long sequence = first.result().sequence();
    require(
        first.answeredAt() >= second.askedAt() || sequence <= second.result().sequence(),
        () -> "sequence %d came after %d".formatted(second.result().sequence(), sequence));
    if (sequence <= second.result().sequence()) {
      for (Relation output : example.program().outputs()) {
        requireBelow(first, output, rows(second, output), "snapshot " + second.result().sequence());
      }
    }
  }

  private void requireBelow(
      Fetched snapshot, Relation relation, Collection<List<Value>> above, String name) {
    Map<List<Value>, List<Value>> byKey = new HashMap<>();
    above.forEach(row -> byKey.put(key(relation, row), row));
    for (List<Value> row : rows(snapshot, relation)) {
      // Removing it also catches a key that the snapshot shows twice.
      List<Value> bound = byKey.remove(key(relation, row));
      require(
          bound != null && (row.equals(bound) || isWorse(relation, row, bound)),
          () ->
              "snapshot %d of query %d shows %s%s, but %s has %s"
                  .formatted(
                      snapshot.result().sequence(),
                      snapshot.result().query(),
                      relation.name(),
                      row,
                      name,
                      bound));
    }
  }

  private static boolean isWorse(Relation relation, List<Value> row, List<Value> other) {
    return (row.getLast().compareTo(other.getLast()) > 0) == (relation.mark() == Relation.Mark.MIN);
  }

  private static List<Value> key(Relation relation, List<Value> row) {
    return relation.mark().improves() ? row.subList(0, row.size() - 1) : row;
  }

  private static List<List<Value>> rows(Fetched fetched, Relation relation) {
    return fetched.rows().getOrDefault(relation.name(), List.of());
  }
}
