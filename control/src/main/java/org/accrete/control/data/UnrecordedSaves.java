package org.accrete.control.data;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;

/**
 * Relations that were saved in a folder of format 3 or earlier, which kept no recipes. Any load
 * that changes a relation beside them may have outdated them, so it makes them stale. So does a
 * load after a drop. Nothing shows that they were fresh at the upgrade, so until then their readers
 * get a note.
 *
 * <p>A clustered load leaves a table like that of some saves, so it is taken for saved too. Its
 * owner corrects that by appending no rows to it.
 */
final class UnrecordedSaves {
  private static final Set<RowOrigin> IN_DOUBT =
      Set.of(
          RowOrigin.PERHAPS_SAVED,
          RowOrigin.PERHAPS_STALE,
          RowOrigin.PERHAPS_SIMULATED,
          RowOrigin.PROBABLY_SIMULATED,
          RowOrigin.UNRECORDED);

  private UnrecordedSaves() {}

  /** Follows a load's commit. Gives those relations a recipe that has no program. */
  static void outdate(WorkingState workingState, DatasetEntry before, LoadRequest load) {
    Catalogue state = workingState.state();
    Set<String> loaded =
        load.relations().stream().map(RelationSchema::relation).collect(toCollection(TreeSet::new));
    if (loaded.size() == 1 && load.simulation().isEmpty()) {
      confirm(workingState, before.name(), load.relations().getFirst().relation());
    }
    DatasetEntry dataset = state.find(DatasetEntry.class, before.name()).orElseThrow();
    Map<String, Long> created = new TreeMap<>();
    before.relations().forEach(each -> created.put(each.name(), each.created()));
    Predicate<StoredRelation> isSaved =
        stored -> isUnmarked(stored, state) && !loaded.contains(stored.name());
    List<StoredRelation> saved = dataset.relations().stream().filter(isSaved).toList();
    long savedAt = saved.stream().mapToLong(StoredRelation::version).max().orElse(-1);
    long ifNew = dataset.lastDrop() > dataset.created() ? 0 : Long.MAX_VALUE;
    List<Recipe.Input> changed =
        dataset.relations().stream()
            .filter(stored -> stored.version() == dataset.version())
            .filter(stored -> created.getOrDefault(stored.name(), ifNew) <= savedAt)
            .map(stored -> new Recipe.Input(dataset.name(), stored.name(), savedAt))
            .toList();
    if (changed.isEmpty()) {
      return;
    }
    long version = workingState.issueVersion();
    List<String> outputs = saved.stream().map(StoredRelation::name).toList();
    workingState.put(
        new RecipeEntry(
            new Recipe(version, noProgram(dataset.name()), changed, outputs, List.of())));
    workingState.put(
        dataset
            .with(dataset.relations(), version)
            .withEach(each -> isSaved.test(each) ? each.createdAt(version) : each));
  }

  /** For a query that reads these relations, a note on those that may be stale unnoticed. */
  static Optional<String> note(Catalogue state, Staleness staleness, List<Recipe.Input> inputs) {
    List<String> doubtful =
        inputs.stream()
            .filter(input ->
                staleness
                    .find(input.dataset(), input.relation())
                    .filter(stored -> mayBeStale(stored, state))
                    .isPresent())
            .map(Staleness::nameOf)
            .toList();
    return doubtful.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "These may be stale, since an earlier release kept no record of how they were made: %s. If a query saved one, run that again with --replace. If one was loaded, say so by appending an empty file to it."
                .formatted(String.join(", ", doubtful)));
  }

  private static boolean mayBeStale(StoredRelation stored, Catalogue state) {
    return stored.origin().mayBeUnrecordedSave() && state.recipe(stored.created()).isEmpty();
  }

  private static boolean isUnmarked(StoredRelation stored, Catalogue state) {
    return stored.origin() == RowOrigin.PERHAPS_SAVED && state.recipe(stored.created()).isEmpty();
  }

  /** Takes a load's only relation to be loaded, if that was in doubt and it has gained no rows. */
  private static void confirm(WorkingState workingState, String name, String relation) {
    Catalogue state = workingState.state();
    DatasetEntry dataset = state.find(DatasetEntry.class, name).orElseThrow();
    dataset
        .find(relation)
        .filter(stored -> stored.version() < dataset.version())
        .map(stored ->
            state
                    .recipe(stored.created())
                    .filter(recipe -> recipe.request().program().isEmpty())
                    .isPresent()
                ? stored.withoutRecipe()
                : stored)
        .map(stored -> IN_DOUBT.contains(stored.origin()) ? stored.from(RowOrigin.LOADED) : stored)
        .ifPresent(stored -> workingState.put(dataset.withRewritten(stored)));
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

  static Set<Long> savedAnswers(Catalogue state) {
    return state.all(QueryOutcome.class).stream()
        .filter(outcome ->
            state.get(SubmissionEntry.class, outcome.query()).request().saveAs().isPresent())
        .flatMap(outcome -> outcome.answers().values().stream())
        .collect(toCollection(HashSet::new));
  }
}
