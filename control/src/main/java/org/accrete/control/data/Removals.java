package org.accrete.control.data;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.control.api.Caller;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Removal;
import org.accrete.control.api.Versioned;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.core.plan.ColumnRanges;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotColumn;
import org.accrete.core.simulation.SnapshotList;

/**
 * Loads that take snapshots or whole relations out of their data set.
 *
 * <p>The query that clusters the load's blocks also reads the rows that stay, so each relation that
 * loses rows gets one new table, and all change in the load's one commit. That commit is refused if
 * any of them has changed since the version on which the load was decided, so it never deletes a
 * row that its client did not know of.
 */
record Removals(Catalogue state, DatasetManager datasets) {
  private static final String CONSENT_TAG = "origins-checked";

  /** The load, in place of the snapshots or relations that it brings and the data set has. */
  LoadRequest replacing(Caller caller, LoadRequest load, IfMatch ifMatch) {
    if (state.find(DatasetEntry.class, load.dataset()).isEmpty()) {
      if (ifMatch.version().isPresent()) {
        throw ifMatch.failure("data set " + load.dataset());
      }
      return load;
    }
    DatasetEntry dataset = datasets.toChange(caller, load.dataset());
    long version = decidedOn(dataset, ifMatch);
    if (load.simulation().isEmpty()) {
      return load.removing(new Removal(List.of(), version), load.relations());
    }
    SnapshotList brought = SnapshotList.of(load.simulation().get().added().numbers());
    List<Integer> replaced =
        dataset.simulation().isEmpty()
                && dataset.find(SimulationLoad.SCALE).isEmpty()
                && dataset.find(SimulationLoad.MEMBER).isEmpty()
            ? List.of()
            : among(dataset, brought);
    return replaced.isEmpty()
        ? load.appending()
        : removing(dataset, load, new Removal(replaced, version));
  }

  /** A load that brings nothing, and takes these snapshots out. */
  LoadRequest dropping(
      Caller caller, String requestId, String name, SnapshotList snapshots, IfMatch ifMatch) {
    DatasetEntry dataset = datasets.toChange(caller, name);
    long version = decidedOn(dataset, ifMatch);
    List<Integer> dropped = among(dataset, snapshots);
    List<Integer> all = dataset.simulation().orElseThrow().numbers();
    if (dropped.isEmpty()) {
      throw Refusal.notFound(
          "data set %s has no snapshot %s, only %s"
              .formatted(name, snapshots, SnapshotList.of(all)));
    } else if (dropped.equals(all)) {
      throw Refusal.badRequest(
          "those are all the snapshots of data set %s; drop the data set itself".formatted(name));
    }
    return removing(
        dataset, new LoadRequest(requestId, name, List.of(), true), new Removal(dropped, version));
  }

  /** Refuses a load that would remove rows from a relation that has changed, or cannot be read. */
  void check(LoadRequest load) {
    load.removal()
        .ifPresent(removal -> {
          IfMatch decided = IfMatch.of(removal.version());
          String target = "data set " + load.dataset();
          DatasetEntry dataset =
              state
                  .find(DatasetEntry.class, load.dataset())
                  .orElseThrow(() -> decided.failure(target));
          decided.check(target, dataset.lastDrop(), dataset.version());
          Set<String> named =
              load.relations().stream().map(RelationSchema::relation).collect(Collectors.toSet());
          // A field that has been added meanwhile would keep the rows of these snapshots.
          dataset.relations().stream()
              .filter(each ->
                  named.contains(each.name())
                      || (!load.replacesRelations() && each.origin().losesSnapshots()))
              .forEach(stored -> decided.check(target, stored.version(), dataset.version()));
        });
  }

  /** Whether the load's table is to be all of this relation. */
  boolean rewrites(LoadRequest load, StoredRelation relation) {
    return load.replacesRelations()
        || (load.removal().isPresent() && columnOf(relation).isPresent());
  }

  /** Of a relation that the load {@link #rewrites}, the rows that go. Empty if all do. */
  Optional<ColumnRanges> excluded(LoadRequest load, StoredRelation relation) {
    DatasetEntry dataset = datasets.named(load.dataset());
    return load.replacesRelations()
            || load.removedSnapshots().equals(dataset.simulation().orElseThrow().numbers())
        ? Optional.empty()
        : Optional.of(columnOf(relation).orElseThrow().rangesOf(load.removedSnapshots()));
  }

  /** A snapshot's new files may lack a field that its old ones had. */
  private LoadRequest removing(DatasetEntry dataset, LoadRequest load, Removal removal) {
    dataset.relations().forEach(each -> requireUnmixed(dataset, each));
    requireDoubtfulRowsKept(dataset);
    List<StoredRelation> losing =
        dataset.relations().stream().filter(each -> columnOf(each).isPresent()).toList();
    Map<String, RelationSchema> changed = new LinkedHashMap<>();
    load.relations().forEach(each -> changed.put(each.relation(), each));
    losing.forEach(each -> changed.putIfAbsent(each.name(), each.schema()));
    LoadRequest whole = load.removing(removal, List.copyOf(changed.values()));
    for (StoredRelation relation : losing) {
      if (!datasets.isAvailable(relation) && excluded(whole, relation).isPresent()) {
        throw Refusal.unavailable(
            "part of %s in data set %s is on no live node; wait for its holders, or replace all the snapshots"
                .formatted(relation.name(), dataset.name()));
      }
    }
    return whole;
  }

  /** A saved relation becomes stale instead, and a loaded one stays as it is. */
  private static Optional<SnapshotColumn> columnOf(StoredRelation relation) {
    return SnapshotColumn.of(relation.schema()).filter(_ -> relation.origin().losesSnapshots());
  }

  /** The tag is the owner's word that the rows are the run's, and keeps them if that is wrong. */
  private void requireDoubtfulRowsKept(DatasetEntry dataset) {
    long tagged =
        state
            .find(DatasetEntry.class, DatasetName.ofTag(dataset.name(), CONSENT_TAG))
            .map(DatasetEntry::version)
            .orElse(-1L);
    List<String> doubtful =
        dataset.relations().stream()
            .filter(
                each -> each.origin() == RowOrigin.PROBABLY_SIMULATED && each.created() > tagged)
            .map(StoredRelation::name)
            .toList();
    if (!doubtful.isEmpty()) {
      throw Refusal.badRequest(
          "an earlier release did not record whether you had replaced any of %s with rows of your own. Append an empty file to each that is yours. Then run `accrete tag %s %s`, which keeps the present rows, and repeat this"
              .formatted(String.join(", ", doubtful), dataset.name(), CONSENT_TAG));
    }
  }

  private static void requireUnmixed(DatasetEntry dataset, StoredRelation relation) {
    if (relation.origin() == RowOrigin.SIMULATED_AND_LOADED) {
      throw Refusal.badRequest(
          "rows were appended to %s in data set %s, and nothing tells them from the simulation's; save it under another name and drop it, or load it again with --replace, which makes it your own"
              .formatted(relation.name(), dataset.name()));
    } else if (relation.origin() == RowOrigin.PERHAPS_SIMULATED) {
      throw Refusal.badRequest(
          "an earlier release did not record whether %s in data set %s is the simulation's or your own. If it is yours, say so by appending an empty file to it. Otherwise drop it, or load the run again"
              .formatted(relation.name(), dataset.name()));
    }
  }

  private static long decidedOn(DatasetEntry dataset, IfMatch ifMatch) {
    String target = "data set " + dataset.name();
    ifMatch.require(target, new Versioned.Dataset(dataset.name()).path());
    long snapshotsChanged =
        dataset
            .simulation()
            .flatMap(_ -> dataset.find(SimulationLoad.SCALE))
            .map(StoredRelation::version)
            .orElse(0L);
    ifMatch.check(target, Math.max(dataset.lastDrop(), snapshotsChanged), dataset.version());
    return ifMatch.version().orElse(dataset.version());
  }

  private static List<Integer> among(DatasetEntry dataset, SnapshotList wanted) {
    SimulationRecord run =
        dataset
            .simulation()
            .orElseThrow(() ->
                Refusal.badRequest(
                    "data set %s has no record of a simulation's snapshots. If an earlier release loaded it with --simulation, give it one by appending with --types"
                        .formatted(dataset.name())));
    return run.numbers().stream().filter(wanted::contains).toList();
  }
}
