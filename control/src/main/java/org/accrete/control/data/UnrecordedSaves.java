package org.accrete.control.data;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.rows.RelationSchema;

/**
 * Relations that were saved in a folder of format 3 or earlier, which kept no recipes. Any append
 * to their data set may have outdated them, so it makes them stale. So does a load after a drop.
 *
 * <p>A clustered load leaves a table like that of some saves, so it is taken for saved too. Its
 * owner corrects that by appending no rows to it.
 */
final class UnrecordedSaves {
  private UnrecordedSaves() {}

  /** Follows a load's commit. Gives those relations a recipe that has no program. */
  static void outdate(WorkingState workingState, DatasetEntry loadedInto, LoadRequest load) {
    Catalogue state = workingState.state();
    Set<String> loaded =
        load.relations().stream().map(RelationSchema::relation).collect(toCollection(TreeSet::new));
    DatasetEntry dataset = confirm(workingState, loadedInto, loaded);
    List<Recipe.Input> grown =
        dataset.relations().stream()
            .filter(stored -> stored.version() == dataset.version())
            .filter(stored -> stored.created() == 0 || dataset.lastDrop() > 0)
            .map(stored -> new Recipe.Input(dataset.name(), stored.name(), 0))
            .toList();
    if (grown.isEmpty()) {
      return;
    }
    Set<Long> answers = savedAnswers(state);

    Predicate<DatasetEntry.StoredRelation> isSaved =
        stored ->
            stored.version() == 0
                && !loaded.contains(stored.name())
                && (stored.wasComputed()
                    || answers.contains(state.sourceOf(stored.tables().getFirst())));
    List<String> saved =
        dataset.relations().stream()
            .filter(isSaved)
            .map(DatasetEntry.StoredRelation::name)
            .toList();
    if (saved.isEmpty()) {
      return;
    }
    long version = workingState.issueVersion();
    workingState.put(
        new RecipeEntry(new Recipe(version, noProgram(dataset.name()), grown, saved, List.of())));
    workingState.put(
        dataset.with(
            dataset.relations().stream()
                .map(each -> isSaved.test(each) ? each.createdAt(version) : each)
                .toList(),
            version));
  }

  /** Takes the presumed recipe from a load's only relation, if it has added no rows to it. */
  private static DatasetEntry confirm(
      WorkingState workingState, DatasetEntry dataset, Set<String> loaded) {
    Predicate<DatasetEntry.StoredRelation> isConfirmed =
        stored ->
            loaded.equals(Set.of(stored.name()))
                && stored.version() < dataset.version()
                && workingState
                    .state()
                    .recipe(stored.created())
                    .filter(recipe -> recipe.request().program().isEmpty())
                    .isPresent();
    if (dataset.relations().stream().noneMatch(isConfirmed)) {
      return dataset;
    }
    DatasetEntry confirmed =
        dataset.with(
            dataset.relations().stream()
                .map(each -> isConfirmed.test(each) ? each.withoutRecipe() : each)
                .toList(),
            dataset.version());
    workingState.put(confirmed);
    return confirmed;
  }

  /** The recipe of a query that was accepted before the upgrade. Its tables say what it read. */
  static Recipe recipeOf(Catalogue state, SubmissionEntry submission, long version) {
    Map<Long, Recipe.Input> byTable = new HashMap<>();
    Set<Long> read = new HashSet<>(submission.storedTables());
    for (DatasetEntry dataset : state.all(DatasetEntry.class)) {
      for (DatasetEntry.StoredRelation stored : dataset.relations()) {
        long first = state.sourceOf(stored.tables().getFirst());
        if (!dataset.isTag() && stored.created() == 0 && read.contains(first)) {
          byTable.put(first, new Recipe.Input(dataset.name(), stored.name(), 0));
        }
      }
    }
    String target = submission.request().saveAs().orElseThrow();
    List<String> outputs = submission.outputs().stream().map(RelationSchema::relation).toList();
    String usual = submission.request().dataset().orElse(target);
    List<Recipe.Input> inputs = new ArrayList<>();
    submission
        .stored()
        .forEach((relation, tables) -> {
          List<Recipe.Input> found =
              tables.stream().filter(byTable::containsKey).map(byTable::get).toList();
          inputs.addAll(found.isEmpty() ? List.of(new Recipe.Input(usual, relation, 0)) : found);
        });
    return new Recipe(version, noProgram(target), inputs, outputs, List.of());
  }

  private static QueryRequest noProgram(String dataset) {
    return new QueryRequest("", "", "", Optional.empty(), Map.of(), Optional.of(dataset), 0, 0);
  }

  private static Set<Long> savedAnswers(Catalogue state) {
    return state.all(QueryOutcome.class).stream()
        .filter(outcome ->
            state.get(SubmissionEntry.class, outcome.query()).request().saveAs().isPresent())
        .flatMap(outcome -> outcome.answers().values().stream())
        .collect(toCollection(HashSet::new));
  }
}
