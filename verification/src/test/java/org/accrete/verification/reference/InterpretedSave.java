package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.Saving;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.compiler.planner.incremental.SavedChange;
import org.accrete.compiler.program.Program;
import org.accrete.core.plan.Table;

/** Plays the part of a data set in which one program's outputs are saved, and then refreshed. */
final class InterpretedSave {
  private record Stored(List<Table> segments, List<Table> tombstones) {}

  private final Program program;
  private final InterpretedQuery query;
  private Map<String, Stored> byIdentity = Map.of();
  private Optional<Map<String, List<Table.Span>>> read = Optional.empty();

  /** Whether the last run left some output's unchanged rows where they were. */
  boolean hasContinued;

  /** What the last run said that it had computed whole. */
  List<String> notes = List.of();

  InterpretedSave(Program program, InterpretedQuery query) {
    this.program = program;
    this.query = query;
  }

  /** Saves or refreshes the outputs, and requires the same ending as the reference's. */
  void run(Outcome expected, int losses) {
    Map<String, List<Table>> inputs = new HashMap<>(query.stored);
    byIdentity.forEach((identity, former) -> {
      query.stored.put(StoredNames.former(identity), former.segments());
      query.stored.put(StoredNames.removed(former.segments().getFirst().id()), former.tombstones());
    });
    query.saving =
        Optional.of(new Saving(program.outputs().stream().map(each -> each.name()).toList(), read));
    if (losses == 2) {
      Planner.explain(program, query.context());
    }
    NextAction end = query.run(program, losses);
    hasContinued = false;
    if (expected instanceof Outcome.Fixpoint(var relations)) {
      Map<String, Stored> next = new HashMap<>();
      Map<String, Set<List<Value>>> outputs = new HashMap<>();
      NextAction.Done done = assertInstanceOf(NextAction.Done.class, end, end::toString);
      notes = done.notes();
      for (SavedChange change : done.changes()) {
        Stored now = apply(change);
        Set<List<Value>> rows = rowsOf(now);
        change.identity().ifPresent(identity -> next.put(identity, now));
        if (change.isOutput()) {
          outputs.put(change.name(), rows);
          hasContinued |= change.continues() && change.tables().findAny().isPresent();
        }
      }
      program
          .outputs()
          .forEach(each ->
              assertEquals(relations.get(each.name()), outputs.get(each.name()), each.name()));
      byIdentity = next;
      read = Optional.of(StoredNames.spansOfInputs(inputs));
    } else {
      PlansAgreeTest.compare(expected, end, query);
    }
    query.forget();
    query.saving = Optional.empty();
    query.stored.keySet().retainAll(inputs.keySet());
  }

  private Stored apply(SavedChange change) {
    Stored former =
        change.continues()
            ? Objects.requireNonNull(byIdentity.get(change.identity().orElseThrow()))
            : new Stored(List.of(), List.of());
    return new Stored(
        extended(former.segments(), change.added()),
        extended(former.tombstones(), change.removed()));
  }

  private static List<Table> extended(List<Table> tables, Optional<Table> next) {
    return Stream.concat(
            tables.stream(),
            next.stream()
                .map(table ->
                    table.spanning(
                        new Table.Span(
                            tables.isEmpty() ? table.id() : tables.getFirst().id(),
                            table.id(),
                            table.id()))))
        .toList();
  }

  /** Also requires what pages, backups and row counts rely on. */
  private Set<List<Value>> rowsOf(Stored relation) {
    Set<List<Value>> rows = new HashSet<>();
    for (Table segment : relation.segments()) {
      rowsIn(segment).forEach(row -> assertTrue(rows.add(row), "a row is stored twice"));
    }
    for (Table tombstones : relation.tombstones()) {
      assertTrue(relation.segments().stream().allMatch(tombstones::hasLayoutOf));
      rowsIn(tombstones).forEach(row -> assertTrue(rows.remove(row), "a tombstone has no row"));
    }
    return rows;
  }

  private List<List<Value>> rowsIn(Table table) {
    return Objects.requireNonNull(query.tables().get(table.id())).rows();
  }
}
