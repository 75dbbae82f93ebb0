package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.DatasetManager.Addition;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.core.simulation.SimulationRecord;

/**
 * Invariant: a data set has each of a simulation's relations for all of its snapshots or for none,
 * and a load of snapshots changes no other relation. The reader chose the load's relations from a
 * listing that may since have been outdated, so the choice is made again in the commit.
 */
record SnapshotCoverage(Catalogue state, DatasetEntry dataset, LoadRequest load) {
  /** The additions that the data set takes. Refuses if it has a relation that they lack. */
  List<Addition> fitting(List<Addition> additions) {
    if (!load.append() || load.simulation().isEmpty()) {
      return additions;
    }
    SimulationRecord added = load.simulation().get().added();
    SimulationRecord others =
        dataset
            .simulation()
            .orElse(added)
            .without(load.removedSnapshots())
            .without(added.numbers());
    Map<String, Long> brought = new TreeMap<>();
    additions.forEach(each -> brought.put(each.schema().relation(), each.loadedRows()));
    Map<String, Boolean> takesRows = new TreeMap<>();
    for (StoredRelation stored : dataset.relations()) {
      takesRows.put(
          stored.name(), stored.origin().followsSimulation() || added.describes(stored.name()));
      if (stored.origin().losesSnapshots()
          && state.rows(stored) > 0
          && !brought.containsKey(stored.name())
          && mayHaveRows(stored.name(), added, brought.getOrDefault(FieldPattern.GROUPS, 1L))) {
        throw Refusal.failed(
            "data set %s now has %s, which this load does not bring for its snapshots; append again"
                .formatted(dataset.name(), stored.name()));
      }
    }
    long groups = dataset.find(FieldPattern.GROUPS).map(state::rows).orElse(1L);
    return additions.stream()
        .filter(each ->
            Optional.ofNullable(takesRows.get(each.schema().relation()))
                .orElseGet(() -> !mayHaveRows(each.schema().relation(), others, groups)))
        .toList();
  }

  /** The first snapshots of a run have no haloes or stars, and so none of their fields. */
  private static boolean mayHaveRows(String relation, SimulationRecord run, long groups) {
    String table = FieldPattern.tableOf(relation);
    return run.snapshots().stream()
        .anyMatch(each ->
            table.isEmpty()
                || (table.equals(FieldPattern.GROUPS) ? groups : run.rowsOf(table, each)) > 0);
  }
}
