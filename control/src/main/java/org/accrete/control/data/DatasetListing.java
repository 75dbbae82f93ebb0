package org.accrete.control.data;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.Page;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.RecipeEntry;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.table.Part;

/** Describes data sets to clients. */
record DatasetListing(Catalogue state, Staleness staleness, Set<Long> lostTables) {
  /** A larger relation takes more than a second or so to count, which is for a query to do. */
  private static final long MOST_COUNTED_VALUES = 16 << 20;

  LeaderReply list(String after, long mostBytes) {
    Page<DatasetStatus> page =
        Page.of(
            state.all(DatasetEntry.class).stream()
                .filter(dataset -> !dataset.isTag() && dataset.name().compareTo(after) > 0)
                .map(this::status),
            mostBytes);
    return new LeaderReply.Datasets(page.items(), page.nextBytes());
  }

  DatasetStatus status(DatasetEntry dataset) {
    List<DatasetStatus.View> views =
        state.cachedFrom(dataset.tables()).stream()
            .map(cached -> status(cached, dataset))
            .sorted(Comparator.comparingLong(DatasetStatus.View::id))
            .toList();
    List<DatasetStatus.Relation> relations =
        dataset.relations().stream().map(stored -> status(dataset.name(), stored)).toList();
    return new DatasetStatus(
        dataset.name(),
        dataset.owner(),
        dataset.version(),
        relations,
        views,
        dataset.simulation(),
        Optional.empty(),
        tags(dataset));
  }

  List<DatasetStatus.TagStatus> tags(DatasetEntry dataset) {
    Set<Long> shared = Set.copyOf(dataset.tables());
    return state.tagsOf(dataset.name()).stream()
        .map(tag ->
            new DatasetStatus.TagStatus(
                DatasetName.parse(tag.name()).tag().orElseThrow(),
                tag.version(),
                tag.tagging().orElseThrow(),
                total(
                    tag.tables().stream().filter(table -> !shared.contains(table)).toList(),
                    Part::bytes)))
        .toList();
  }

  private DatasetStatus.View status(CachedIndex cached, DatasetEntry dataset) {
    List<String> relations =
        dataset.relations().stream()
            .filter(stored -> cached.sources().contains(state.sourceOf(stored.tables().getFirst())))
            .map(stored -> stored.schema().relation())
            .toList();
    Table table = state.table(cached.table());
    boolean isCopied = table.route() instanceof Route.Everywhere;
    return new DatasetStatus.View(
        cached.table(),
        StageBuilder.describeCached(table) + (isCopied ? ", in every partition" : ""),
        relations,
        table.statistics().rows(),
        total(List.of(table.id()), Part::bytes));
  }

  private DatasetStatus.Relation status(String dataset, DatasetEntry.StoredRelation stored) {
    List<Table> tables = stored.tables().stream().map(state::table).toList();
    // Tables with the same size and digest are the same rows, appended again.
    Map<List<Long>, Long> different = new LinkedHashMap<>();
    tables.forEach(table ->
        different.putIfAbsent(
            List.of(table.statistics().rows(), table.statistics().digest()), table.id()));
    List<Long> counted = List.copyOf(different.values());
    long rows = total(counted, Part::rows) - total(stored.removed(), Part::rows);
    boolean exact =
        rows <= 1
            || isAsDerived(stored)
            || (tables.size() == 1 && !(tables.getFirst().route() instanceof Route.Anywhere));
    boolean isSmall =
        rows * stored.schema().arity() <= MOST_COUNTED_VALUES
            && total(counted, Part::bytes) <= MOST_COUNTED_VALUES * Long.BYTES;
    return new DatasetStatus.Relation(
        stored.schema(),
        rows,
        exact,
        stored.loadedRows(),
        total(stored.allTables(), Part::bytes),
        exact || !isSmall || !stored.removed().isEmpty()
            ? List.of()
            : counted.stream().flatMap(table -> state.parts(table).stream()).toList(),
        new DatasetStatus.Provenance(
            stored.created(),
            stored.version(),
            state.recipe(stored.created()).isPresent(),
            staleness.reason(dataset, stored.name()),
            !Collections.disjoint(lostTables, stored.allTables()),
            stored.origin()),
        layout(stored, tables));
  }

  /** A refresh adds no row that the relation has. */
  private boolean isAsDerived(DatasetEntry.StoredRelation stored) {
    return stored.origin() == RowOrigin.SAVED
        && state
            .find(RecipeEntry.class, stored.created())
            .filter(entry -> entry.baseline().relations().containsValue(stored.name()))
            .isPresent();
  }

  private static DatasetStatus.Layout layout(
      DatasetEntry.StoredRelation stored, List<Table> tables) {
    Table last = tables.getLast();
    boolean isIndex = last.isClustered() && tables.stream().allMatch(last::hasLayoutOf);
    return new DatasetStatus.Layout(
        isIndex ? last.key().stream().map(stored.schema().columns()::get).toList() : List.of(),
        tables.size());
  }

  private long total(List<Long> tables, ToLongFunction<Part> measure) {
    return tables.stream().flatMap(table -> state.parts(table).stream()).mapToLong(measure).sum();
  }
}
