package org.accrete.control.data;

import java.util.List;
import java.util.Optional;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;

/**
 * Completes the entries of data sets that were stored in format 4 or earlier. Their files can only
 * be scanned, so their tables lose their layouts, and {@link RewriteManager} then converts them.
 */
record OlderFormats(WorkingState workingState, Catalogue state) {
  static void upgrade(WorkingState workingState) {
    OlderFormats formats = new OlderFormats(workingState, workingState.state());
    for (DatasetEntry dataset : formats.state.all(DatasetEntry.class)) {
      dataset.relations().forEach(formats::restoreIfEmpty);
      var upgraded = dataset.relations().stream().map(formats::upgraded).toList();
      if (!upgraded.equals(dataset.relations())) {
        workingState.put(dataset.with(upgraded, dataset.version()));
      }
    }
  }

  private DatasetEntry.StoredRelation upgraded(DatasetEntry.StoredRelation relation) {
    List<Table> tables = relation.tables().stream().map(state::table).toList();
    Table first = tables.getFirst();
    if (first.span().isPresent()) {
      return relation;
    }
    // Nothing recorded which version brought which table.
    Table.Span span = new Table.Span(first.id(), relation.created(), relation.version());
    tables.forEach(
        table -> workingState.put(new TableDescription(table.asLoaded().spanning(span))));
    // A small answer is gathered in one part, so it has no route, but it keeps its key.
    boolean wasComputed = !first.key().isEmpty() || !(first.route() instanceof Route.Anywhere);
    boolean wasChosen =
        first.isClustered()
            && first.key().size() == 1
            && state.recipe(relation.created()).isEmpty();
    return new DatasetEntry.StoredRelation(
        relation.schema(),
        relation.tables(),
        relation.created(),
        relation.version(),
        tables.stream().mapToLong(table -> table.statistics().rows()).sum(),
        wasChosen ? Optional.of(first.key().getFirst()) : Optional.empty(),
        wasComputed,
        List.of());
  }

  /**
   * Release 0.1.0 took the table of a clustered relation that had no rows for a cached index, and
   * deleted it when the cluster repartitioned. Only a relation's first table can be clustered.
   */
  private void restoreIfEmpty(DatasetEntry.StoredRelation relation) {
    List<Type> types = relation.schema().types();
    for (long id : relation.tables().stream().limit(1).toList()) {
      if (!state.hasTable(id)) {
        workingState.putTable(
            new Table(id, types, new Route.Anywhere(), List.of(), Statistics.EMPTY), List.of());
        workingState.logAfterCommit(
            "the empty table of " + relation.schema().relation() + " was put back");
      }
    }
  }
}
