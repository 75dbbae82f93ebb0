package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.RelationChange;
import org.accrete.core.plan.Table;

/** The tables that a query is given, by the names that the planner knows them under. */
public final class StoredInputs {
  private StoredInputs() {}

  /** Adds a relation's segments to those that are read under the name, and its tombstones too. */
  public static void add(
      Map<String, List<Long>> inputs, String name, StoredRelation relation, Catalogue state) {
    inputs.merge(
        name,
        relation.tables(),
        (some, more) -> Stream.concat(some.stream(), more.stream()).distinct().toList());
    if (!relation.removed().isEmpty()) {
      inputs.put(
          StoredNames.removed(state.sourceOf(relation.tables().getFirst())), relation.removed());
    }
  }

  /** What a later refresh will continue from, once a query with these inputs has been saved. */
  static Baseline baseline(
      Map<String, List<Long>> inputs, List<RelationChange> changes, Catalogue state) {
    Map<String, String> relations = new TreeMap<>();
    changes.forEach(change ->
        change
            .identity()
            .ifPresent(identity -> relations.put(identity, change.schema().relation())));
    Map<String, List<Table>> stored = new TreeMap<>();
    inputs.forEach((name, ids) -> stored.put(name, ids.stream().map(state::table).toList()));
    return relations.isEmpty()
        ? Baseline.NONE
        : new Baseline(StoredNames.spansOfInputs(stored), relations);
  }
}
