package org.accrete.control.data;

import static java.util.stream.Collectors.toCollection;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.RecipeEntry;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RelationSchema;

/**
 * Relations that were saved in a folder of format 3 or earlier, which kept no recipes. Beside a
 * simulation they are most likely its trees, so new snapshots make them stale. A clustered load
 * leaves the same kind of table as a save, and is taken for one.
 */
final class UnrecordedSaves {
  private UnrecordedSaves() {}

  /** Follows a load's commit. Gives those relations a recipe that has no program. */
  static void outdate(WorkingState workingState, DatasetEntry dataset, LoadRequest load) {
    Catalogue state = workingState.state();
    List<Recipe.Input> grown =
        dataset.relations().stream()
            .filter(stored -> stored.version() == dataset.version() && stored.created() == 0)
            .map(stored -> new Recipe.Input(dataset.name(), stored.name(), 0))
            .toList();
    Set<String> loaded =
        load.relations().stream().map(RelationSchema::relation).collect(toCollection(TreeSet::new));
    Predicate<DatasetEntry.StoredRelation> isSaved =
        stored ->
            stored.version() == 0
                && !loaded.contains(stored.name())
                && wasComputed(state.table(stored.tables().getFirst()));
    List<String> saved =
        dataset.relations().stream()
            .filter(isSaved)
            .map(DatasetEntry.StoredRelation::name)
            .toList();
    if (load.simulation().isEmpty() || grown.isEmpty() || saved.isEmpty()) {
      return;
    }
    long version = workingState.issueVersion();
    QueryRequest unknown =
        new QueryRequest("", "", "", Optional.empty(), Map.of(), Optional.of(dataset.name()), 0, 0);
    workingState.put(new RecipeEntry(new Recipe(version, unknown, grown, saved, List.of())));
    workingState.put(
        dataset.with(
            dataset.relations().stream()
                .map(each -> isSaved.test(each) ? each.createdAt(version) : each)
                .toList(),
            version));
  }

  /** A small answer is gathered in one part, so it has no route, but it keeps its key. */
  private static boolean wasComputed(Table table) {
    return !table.key().isEmpty() || !(table.route() instanceof Route.Anywhere);
  }
}
