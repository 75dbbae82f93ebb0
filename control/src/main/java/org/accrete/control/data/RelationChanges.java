package org.accrete.control.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.incremental.SavedChange;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.RelationChange;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;

/** Gives a data set the segments and tombstones that a save or a refresh has derived. */
record RelationChanges(WorkingState workingState, DatasetManager datasets) {

  /** Chooses the names under which the relations are stored. */
  static List<RelationChange> named(SubmissionEntry query, List<SavedChange> changes) {
    return changes.stream()
        .map(change ->
            new RelationChange(
                schemaOf(change, query),
                change.isOutput(),
                change.identity(),
                change.continues(),
                change.added().map(Table::id),
                change.removed().map(Table::id)))
        .toList();
  }

  private static RelationSchema schemaOf(SavedChange change, SubmissionEntry query) {
    if (change.isOutput()) {
      return query.outputs().stream()
          .filter(output -> output.relation().equals(change.name()))
          .findAny()
          .orElseThrow();
    }
    String name =
        change.continues()
            ? query
                .target()
                .refreshed()
                .orElseThrow()
                .relations()
                .get(change.identity().orElseThrow())
            : change.name() + " #" + change.added().orElseThrow().id();
    List<String> columns =
        IntStream.range(0, change.types().size()).mapToObj(column -> "c" + column).toList();
    return new RelationSchema(Objects.requireNonNull(name), columns, change.types());
  }

  /** Changes the data set, and lets go of what is cached of its former rows. */
  void commit(String name, List<RelationChange> changes, long version) {
    Catalogue state = workingState.state();
    DatasetEntry before = datasets.named(name);
    for (RelationChange change : changes) {
      before
          .findAmongAll(change.schema().relation())
          .ifPresent(old -> {
            List<Long> changed = new ArrayList<>(change.continues() ? List.of() : old.allTables());
            change.added().ifPresent(_ -> changed.addAll(old.tables()));
            change.removed().ifPresent(_ -> changed.addAll(old.removed()));
            state.cachedFrom(changed).stream()
                .filter(kept -> !change.continues() || !kept.survivesAppends())
                .forEach(workingState::remove);
          });
    }
    DatasetEntry after = applied(before, changes, version);
    workingState.put(after);
    for (RelationChange change : changes) {
      StoredRelation now = after.findAmongAll(change.schema().relation()).orElseThrow();
      change.added().ifPresent(table -> datasets.thinSample(after.owner(), table, now.tables(), 0));
      change
          .removed()
          .ifPresent(table -> datasets.thinSample(after.owner(), table, now.allTables(), 0));
    }
  }

  /** The data set's next version. The new tables get their spans, and nothing else is stored. */
  DatasetEntry applied(DatasetEntry dataset, List<RelationChange> changes, long version) {
    Map<String, StoredRelation> relations = byName(dataset.relations());
    Map<String, StoredRelation> intermediates = byName(dataset.intermediates());
    for (RelationChange change : changes) {
      StoredRelation fresh = new StoredRelation(change.schema(), version, RowOrigin.SAVED);
      (change.isOutput() ? relations : intermediates)
          .compute(
              fresh.name(),
              (_, old) ->
                  applied(
                      change.continues() ? Objects.requireNonNull(old) : fresh, change, version));
    }
    return dataset
        .with(List.copyOf(relations.values()), version)
        .withIntermediates(List.copyOf(intermediates.values()));
  }

  private StoredRelation applied(StoredRelation old, RelationChange change, long version) {
    return old.in(extended(old.tables(), change.added(), version))
        .withRemoved(extended(old.removed(), change.removed(), version))
        .grownBy(rows(change.added()) - rows(change.removed()), version)
        .createdAt(version);
  }

  private List<Long> extended(List<Long> tables, Optional<Long> next, long version) {
    Catalogue state = workingState.state();
    List<Long> all = Stream.concat(tables.stream(), next.stream()).toList();
    next.ifPresent(table -> {
      var span = new Table.Span(state.sourceOf(all.getFirst()), version, version);
      workingState.put(new TableDescription(state.table(table).spanning(span)));
    });
    return all;
  }

  private long rows(Optional<Long> table) {
    return table.map(id -> workingState.state().table(id).statistics().rows()).orElse(0L);
  }

  private static Map<String, StoredRelation> byName(List<StoredRelation> relations) {
    Map<String, StoredRelation> byName = new TreeMap<>();
    relations.forEach(relation -> byName.put(relation.name(), relation));
    return byName;
  }
}
