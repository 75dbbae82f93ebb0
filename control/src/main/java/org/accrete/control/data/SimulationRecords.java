package org.accrete.control.data;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.wire.Footprint;

/**
 * Keeps a data set's record of its simulation true. The relations that the record describes gain
 * rows only from loads of the same run, and the record is forgotten if they are replaced.
 */
final class SimulationRecords {
  /** Enough for some 20,000 snapshots. A record is logged whole at each change of its data set. */
  private static final long MOST_BYTES = 8 << 20;

  private SimulationRecords() {}

  /** The record that the data set would have after the load. Refuses a load of another origin. */
  static Optional<SimulationRecord> afterLoad(Optional<DatasetEntry> dataset, LoadRequest load) {
    Optional<SimulationRecord> kept =
        dataset.flatMap(DatasetEntry::simulation).map(run -> run.without(load.removedSnapshots()));
    if (load.simulation().isEmpty() && !load.removedSnapshots().isEmpty()) {
      return kept;
    } else if (load.simulation().isEmpty()) {
      dataset
          .filter(_ -> load.removal().isEmpty())
          .ifPresent(found -> requireNoneExtended(found, load.relations()));
      return afterWriting(dataset, load.relations());
    }
    Set<String> relations =
        dataset.stream()
            .flatMap(found -> found.relations().stream())
            .map(DatasetEntry.StoredRelation::name)
            .collect(Collectors.toSet());
    if (kept.isEmpty() && load.simulation().get().skipped().isEmpty()) {
      dataset.ifPresent(found -> requireNoneOfForgottenRun(found, load.relations()));
    }
    if (!load.histories().isEmpty()
        && kept.filter(run -> !run.numbers().equals(load.simulation().get().added().numbers()))
            .isPresent()) {
      throw Refusal.badRequest(
          "the backup has other snapshots than data set %s; restore it under a name of its own"
              .formatted(load.dataset()));
    }
    SimulationRecord merged;
    try {
      merged = load.simulation().get().addedTo(kept, relations);
      merged = new LoadedFields(dataset, load).record(merged, kept);
    } catch (InputError error) {
      throw Refusal.badRequest("data set " + load.dataset() + " cannot take " + error.getMessage());
    }
    if (Footprint.of(merged) > MOST_BYTES) {
      throw Refusal.badRequest(
          "data set %s would record too many snapshots; divide them among several"
              .formatted(load.dataset()));
    }
    return Optional.of(merged);
  }

  /**
   * Two appends may bring the same snapshot, since its rows count once. But if snapshots have been
   * replaced since an append began, its rows may be the very ones that were taken out.
   */
  static void checkNotOvertaken(LoadEntry load, Optional<DatasetEntry> dataset) {
    List<Integer> brought = load.request().simulation().map(SimulationLoad::read).orElse(List.of());
    if (load.request().removal().isEmpty()
        && load.version() > 0
        && dataset
            .filter(found ->
                found
                    .simulation()
                    .filter(run ->
                        !Collections.disjoint(Set.copyOf(run.numbers()), brought)
                            && found.relations().stream()
                                .anyMatch(each ->
                                    run.describes(each.name()) && each.created() > load.version()))
                    .isPresent())
            .isPresent()) {
      throw Refusal.failed(
          "snapshots of data set %s were replaced during this load, which brings some that it now has; append again"
              .formatted(load.request().dataset()));
    }
  }

  /**
   * A data set to which a load gives its first record, with the snapshots that it had already, and
   * the origins that follow from them. What is left of a forgotten run is no part of this one.
   */
  static Optional<DatasetEntry> recognized(Catalogue state, LoadRequest load) {
    return state
        .find(DatasetEntry.class, load.dataset())
        .filter(found -> found.simulation().isEmpty())
        .flatMap(found -> load.simulation().map(stated -> recognized(state, found, stated)));
  }

  private static DatasetEntry recognized(
      Catalogue state, DatasetEntry found, SimulationLoad stated) {
    if (stated.skipped().isEmpty()) {
      return found.withEach(
          each -> each.origin().followsSimulation() ? each.from(RowOrigin.LOADED) : each);
    }
    DatasetEntry dataset = found.recording(Optional.of(stated.added().with(stated.skipped())));
    return dataset.withEach(
        each -> each.from(new UnrecordedOrigins(state, dataset).onceStated(each)));
  }

  /** The record that is left once these relations have rows that are not from the simulation. */
  static Optional<SimulationRecord> afterWriting(
      Optional<DatasetEntry> dataset, List<RelationSchema> written) {
    return dataset
        .flatMap(DatasetEntry::simulation)
        .filter(run -> written.stream().noneMatch(each -> run.describes(each.relation())));
  }

  private static void requireNoneOfForgottenRun(DatasetEntry dataset, List<RelationSchema> loaded) {
    for (RelationSchema schema : loaded) {
      if (dataset
          .find(schema.relation())
          .filter(each -> each.origin().followsSimulation())
          .isPresent()) {
        throw Refusal.badRequest(
            "%s in data set %s holds snapshots that are not known to be of this run; drop it, or load the simulation into a data set of its own"
                .formatted(schema.relation(), dataset.name()));
      }
    }
  }

  private static void requireNoneExtended(DatasetEntry dataset, List<RelationSchema> loaded) {
    for (RelationSchema schema : loaded) {
      String relation = schema.relation();
      if (dataset.simulation().filter(run -> run.describes(relation)).isPresent()
          && dataset.find(relation).isPresent()) {
        throw Refusal.badRequest(
            "%s in data set %s holds a simulation's snapshots, and nothing shows that these rows are from the same run; append with --simulation, or load them into another data set"
                .formatted(relation, dataset.name()));
      }
    }
  }
}
