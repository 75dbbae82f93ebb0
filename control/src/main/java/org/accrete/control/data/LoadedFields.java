package org.accrete.control.data;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;

/**
 * Invariant: a stored field has all its rows of each snapshot, except those that the data set's
 * record lists as lacking, of which it has none. The lists are worked out in the load's commit,
 * from what the load read, so they are true in whatever order loads commit.
 */
record LoadedFields(Optional<DatasetEntry> dataset, LoadRequest load) {
  /**
   * The merged record with those lists.
   *
   * @param kept the data set's record, less the snapshots that the load replaces
   * @throws InputError if the load would lose a field, or cannot add one that was named
   */
  SimulationRecord record(SimulationRecord merged, Optional<SimulationRecord> kept) {
    SimulationLoad simulation = load.simulation().orElseThrow();
    List<StoredRelation> relations = dataset.map(DatasetEntry::relations).orElse(List.of());
    Set<String> stored =
        relations.stream()
            .filter(each -> kept.isPresent() && each.origin().followsSimulation())
            .map(StoredRelation::name)
            .collect(Collectors.toSet());
    Set<String> brought =
        load.relations().stream().map(RelationSchema::relation).collect(Collectors.toSet());
    for (StoredRelation relation : relations) {
      if (!simulation.filled().isEmpty()
          && !stored.contains(relation.name())
          && brought.contains(relation.name())) {
        requireNotNamed(relation.name(), simulation.asked());
      }
    }
    SimulationRecord after = simulation.covering(merged, kept, stored, brought);
    dataset
        .flatMap(DatasetEntry::simulation)
        .ifPresent(before -> stored.forEach(field -> requireKept(field, before, after)));
    return after;
  }

  private static void requireNotNamed(String own, List<String> asked) {
    if (asked.stream()
        .map(FieldPattern::parse)
        .anyMatch(each -> each.isExact() && each.chooses(own))) {
      throw new InputError(
          "the field " + own,
          "the data set has a relation of your own by that name",
          "Save yours under another name and drop it, or leave the field out.");
    }
  }

  private static void requireKept(String field, SimulationRecord before, SimulationRecord after) {
    SnapshotList lacked = before.lacking(field);
    SnapshotList lacks = after.lacking(field);
    for (SnapshotHeader snapshot : before.snapshots()) {
      if (lacks.contains(snapshot.number())
          && !lacked.contains(snapshot.number())
          && !snapshot.hasNoRowsOf(FieldPattern.tableOf(field))) {
        throw new InputError(
            "snapshot " + snapshot.number(),
            "its files lack " + field + ", which the data set has for it",
            "Copy the snapshot with that field. To do without, drop the snapshot and append it.");
      }
    }
  }
}
