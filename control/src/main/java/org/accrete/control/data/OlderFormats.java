package org.accrete.control.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/**
 * Completes the entries of data sets that were stored in format 6 or earlier, which have no
 * origins. The files of format 4 or earlier can only be scanned, so their tables lose their
 * layouts, and {@link RewriteManager} then converts them.
 *
 * <p>Release 0.1.0 gave empty clustered loads of the same types one table. A relation is known by
 * its first table, so each that has rows gives up its empty ones. Release 0.2.0 upgraded only the
 * first of the relations that shared a table, and the others are completed here.
 */
final class OlderFormats {
  private final WorkingState workingState;
  private final Catalogue state;

  /** The first tables that a stage made, as they were found before any lost its layout. */
  private final Set<Long> computed;

  private OlderFormats(WorkingState workingState, List<DatasetEntry> older) {
    this.workingState = workingState;
    state = workingState.state();
    computed = UnrecordedSaves.savedAnswers(state);
    for (DatasetEntry dataset : older) {
      for (StoredRelation relation : dataset.relations()) {

        Table first = state.table(relation.tables().getFirst());
        // A small answer is gathered in one part, so it has no route, but it keeps its key.
        boolean hasLayout = !first.key().isEmpty() || !(first.route() instanceof Route.Anywhere);
        if (relation.wasComputed() || (first.span().isEmpty() && hasLayout)) {
          computed.add(state.sourceOf(first.id()));
        }
      }
    }
  }

  static void upgrade(WorkingState workingState) {
    workingState.state().all(DatasetEntry.class).stream()
        .flatMap(dataset -> dataset.relations().stream())
        .forEach(relation -> restoreIfEmpty(workingState, relation));
    List<DatasetEntry> older =
        workingState.state().all(DatasetEntry.class).stream()
            .filter(each -> each.relations().stream().anyMatch(OlderFormats::isOlder))
            .toList();
    if (!older.isEmpty()) {
      OlderFormats formats = new OlderFormats(workingState, older);
      List<Table> segments = new ArrayList<>();
      for (DatasetEntry dataset : older) {
        workingState.put(
            dataset
                .withEach(each -> isOlder(each) ? formats.upgraded(dataset, each, segments) : each)
                .appendedAt(lastAppendOf(dataset)));
      }
      segments.forEach(segment -> workingState.put(new TableDescription(segment)));
    }
  }

  private static long lastAppendOf(DatasetEntry dataset) {
    return dataset.relations().stream()
        .filter(each -> each.version() > each.created())
        .mapToLong(StoredRelation::version)
        .reduce(dataset.lastAppend(), Math::max);
  }

  private static boolean isOlder(StoredRelation relation) {
    return relation.recordedOrigin().isEmpty();
  }

  /** Adds the new descriptions of its tables to {@code segments}. */
  private StoredRelation upgraded(
      DatasetEntry dataset, StoredRelation relation, List<Table> segments) {
    List<Table> tables = relation.tables().stream().map(state::table).toList();
    Table first = tables.getFirst();
    RowOrigin origin =
        new UnrecordedOrigins(state, dataset)
            .of(relation)
            .orElseGet(() -> relation.version() == 0 ? originOf(first) : RowOrigin.LOADED);
    if (tables.stream().allMatch(table -> table.span().isPresent())) {
      return relation.from(origin);
    }
    forgetWhatWasMadeOf(dataset, relation);
    List<Long> filled =
        tables.stream().filter(table -> table.statistics().rows() > 0).map(Table::id).toList();
    List<Long> kept = filled.isEmpty() ? List.of(first.id()) : filled;
    for (Table table : tables) {
      // Nothing recorded which version brought which table.
      long source = kept.contains(table.id()) ? kept.getFirst() : table.id();
      segments.add(
          table
              .asLoaded()
              .spanning(new Table.Span(source, relation.created(), relation.version())));
    }
    boolean wasChosen =
        first.isClustered()
            && first.key().size() == 1
            && state.recipe(relation.created()).isEmpty();
    StoredRelation whole =
        new StoredRelation(relation.schema(), relation.created(), origin)
            .in(kept)
            .grownBy(state.rows(relation), relation.version());
    return wasChosen ? whole.clusteredBy(first.key().getFirst()) : whole;
  }

  /**
   * For a relation that is older than recipes. Repartitioning erased layouts, but left the parts: a
   * load numbers its blocks, and a stage gives each of its parts the number 0.
   */
  private RowOrigin originOf(Table first) {
    List<Part> parts = first.inRuns() ? List.of() : state.parts(first.id());
    if (computed.contains(state.sourceOf(first.id()))) {
      return RowOrigin.PERHAPS_SAVED;
    } else if (parts.stream().anyMatch(part -> part.ordinal() > 0)) {
      return RowOrigin.LOADED;
    }
    return parts.size() > 1 ? RowOrigin.PERHAPS_SAVED : RowOrigin.UNRECORDED;
  }

  /** Release 0.2.0 may have taken the relation for another, so nothing continues from its work. */
  private void forgetWhatWasMadeOf(DatasetEntry dataset, StoredRelation relation) {
    state.cachedFrom(relation.tables()).forEach(workingState::remove);
    for (RecipeEntry entry : state.all(RecipeEntry.class)) {
      if (!entry.baseline().equals(Baseline.NONE)
          && entry.recipe().inputs().stream()
              .anyMatch(input ->
                  input.dataset().equals(dataset.name())
                      && input.relation().equals(relation.name()))) {
        workingState.put(new RecipeEntry(entry.recipe()));
      }
    }
  }

  /**
   * Release 0.1.0 took the table of a clustered relation that had no rows for a cached index, and
   * deleted it when the cluster repartitioned. Only a relation's first table can be clustered.
   */
  private static void restoreIfEmpty(WorkingState workingState, StoredRelation relation) {
    List<Type> types = relation.schema().types();
    for (long id : relation.tables().stream().limit(1).toList()) {
      if (!workingState.state().hasTable(id)) {
        workingState.putTable(
            new Table(id, types, new Route.Anywhere(), List.of(), Statistics.EMPTY), List.of());
        workingState.logAfterCommit(
            "the empty table of " + relation.schema().relation() + " was put back");
      }
    }
  }
}
