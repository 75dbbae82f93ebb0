package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.DatasetManager.Addition;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;

/**
 * Invariant: a data set has each of a simulation's relations for all of its snapshots or for none,
 * apart from its {@link LoadedFields}, and a load of snapshots changes no other relation. The
 * reader chose the load's relations from a listing that may since have been outdated, so the choice
 * is made again in the commit.
 */
record SnapshotCoverage(Catalogue state, DatasetEntry dataset, LoadRequest load) {
  /** The additions that the data set takes. Refuses if it has a relation that they lack. */
  List<Addition> fitting(List<Addition> additions) {
    if (!load.append() || load.simulation().isEmpty()) {
      return additions;
    }
    SimulationLoad simulation = load.simulation().get();
    SimulationRecord added = simulation.added();
    SimulationRecord others =
        dataset
            .simulation()
            .orElse(added)
            .without(load.removedSnapshots())
            .without(added.numbers());
    Set<String> brought =
        additions.stream().map(each -> each.schema().relation()).collect(Collectors.toSet());
    Map<String, Boolean> takesRows = new TreeMap<>();
    for (StoredRelation stored : dataset.relations()) {
      takesRows.put(
          stored.name(), stored.origin().followsSimulation() || added.describes(stored.name()));
      if (stored.origin().losesSnapshots()
          && state.rows(stored) > 0
          && !brought.contains(stored.name())
          && !FieldPattern.isField(stored.name())
          && !added.snapshots().isEmpty()) {
        throw Refusal.failed(
            "data set %s now has %s, which this load does not bring for its snapshots; append again"
                .formatted(dataset.name(), stored.name()));
      }
    }
    Predicate<String> mayBegin =
        relation ->
            FieldPattern.isField(relation)
                ? !simulation.leavesOut(relation, others)
                : others.snapshots().isEmpty();
    return additions.stream()
        .filter(each ->
            Optional.ofNullable(takesRows.get(each.schema().relation()))
                .orElseGet(() -> mayBegin.test(each.schema().relation())))
        .toList();
  }
}
