package org.accrete.control.data;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.RestoredRecipe;
import org.accrete.control.api.RestoredTag;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.StagedRecipe;
import org.accrete.core.rows.RelationHistory;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;

/**
 * Gives the saved relations of a backup their recipes again. A restore has new versions, and
 * perhaps a new name. What was stale in the backup stays stale, and the rest follows the restored
 * relations.
 */
final class RestoredRecipes {
  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;

  RestoredRecipes(WorkingState workingState, DatasetManager datasets) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
  }

  /** Keeps the recipe until the load ends. Once the load has closed, this can only be a repeat. */
  void stage(LoadEntry load, RestoredRecipe restored) {
    Set<String> loaded =
        load.request().relations().stream()
            .map(RelationSchema::relation)
            .collect(Collectors.toCollection(TreeSet::new));
    if (load.request().append() || !loaded.containsAll(restored.relations())) {
      throw Refusal.badRequest(
          "a backup's saved relations must be among those of its load, which cannot append");
    }
    if (load.phase() == LoadEntry.Phase.OPEN) {
      datasets.budget().checkRoomToLoad(load.caller().analyst());
      StagedRecipe staged = new StagedRecipe(restored);
      workingState.put(staged);
    }
  }

  /** Follows the commit of the load's own relations, or of a tag's. */
  void adopt(LoadEntry load, Optional<RestoredTag> tag) {
    adoptRecipes(load, tag);
    Map<String, RelationHistory> histories = load.request().histories();
    if (histories.isEmpty()) {
      return;
    }
    DatasetEntry dataset = datasets.named(load.request().dataset());
    UnrecordedOrigins origins = new UnrecordedOrigins(state, dataset);
    workingState.put(
        dataset.withEach(each ->
            each.origin() == RowOrigin.UNRECORDED
                ? origins.of(each).map(each::from).orElse(each)
                : each));
    if (tag.isEmpty()) {
      keepRefused(dataset.name(), histories);
    }
  }

  /** The change for which a relation was refused may have left no trace in the backup. */
  private void keepRefused(String dataset, Map<String, RelationHistory> histories) {
    Staleness restored = new Staleness(state);
    histories.forEach((relation, history) -> {
      if (!history.contradiction().isEmpty() && !restored.contradicts(dataset, relation)) {
        restored
            .recipeOf(dataset, relation)
            .ifPresent(recipe -> {
              Map<String, String> changes = new TreeMap<>(recipe.pastChanges());
              changes.put(dataset, history.contradiction());
              workingState.put(new RecipeEntry(recipe.remembering(changes)));
            });
      }
    });
  }

  /** Each save gets a new version, in the order in which they were made. */
  private void adoptRecipes(LoadEntry load, Optional<RestoredTag> tag) {
    DatasetEntry dataset = datasets.named(load.request().dataset());
    List<RestoredRecipe> staged =
        state.all(StagedRecipe.class, load.id()).stream()
            .map(StagedRecipe::restored)
            .map(each -> within(dataset, tag, each))
            .filter(each -> !each.relations().isEmpty())
            .sorted(Comparator.comparingLong(each -> each.recipe().version()))
            .toList();
    if (staged.isEmpty()) {
      return;
    }
    Map<String, DatasetEntry.StoredRelation> byName = new TreeMap<>();
    dataset.relations().forEach(stored -> byName.put(stored.name(), stored));
    long version = dataset.version();
    for (RestoredRecipe restored : staged) {
      version = workingState.issueVersion();
      workingState.put(new RecipeEntry(renumbered(restored, version, dataset.name(), byName)));
      for (String relation : restored.relations()) {
        long saved = version;
        byName.computeIfPresent(relation, (_, stored) -> stored.createdAt(saved));
      }
    }
    workingState.put(dataset.with(List.copyOf(byName.values()), version));
  }

  /** The recipe, for only the relations of the version that the data set is at. */
  private static RestoredRecipe within(
      DatasetEntry dataset, Optional<RestoredTag> tag, RestoredRecipe restored) {
    Set<String> inLoad = new TreeSet<>(restored.relations());
    List<String> relations =
        dataset.relations().stream()
            .map(DatasetEntry.StoredRelation::name)
            .filter(name -> inLoad.contains(tag.map(own -> own.nameInLoad(name)).orElse(name)))
            .toList();
    boolean wasCurrent =
        tag.filter(own -> Collections.disjoint(own.tagging().stale().keySet(), relations))
            .isPresent();
    return new RestoredRecipe(
        restored.load(),
        restored.formerDataset(),
        relations,
        wasCurrent ? List.of() : restored.outdatedInputs(),
        restored.recipe());
  }

  void discard(LoadEntry load) {
    state.all(StagedRecipe.class, load.id()).forEach(workingState::remove);
  }

  private Recipe renumbered(
      RestoredRecipe restored,
      long version,
      String dataset,
      Map<String, DatasetEntry.StoredRelation> relations) {
    Set<String> outdated = new TreeSet<>(restored.outdatedInputs());
    UnaryOperator<Recipe.Input> renumber =
        input -> {
          DatasetName source = DatasetName.parse(input.dataset());
          if (source.tag().isPresent() && source.dataset().equals(restored.formerDataset())) {
            String tag = DatasetName.ofTag(dataset, source.tag().get());
            return state
                .find(DatasetEntry.class, tag)
                .flatMap(found -> found.find(input.relation()))
                .filter(_ ->
                    !outdated.contains(DatasetName.ofTag(input.relation(), source.tag().get())))
                .map(now -> new Recipe.Input(tag, now.name(), now.version()))
                .orElse(input);
          } else if (!input.dataset().equals(restored.formerDataset())) {
            return input;
          }
          DatasetEntry.StoredRelation now = relations.get(input.relation());
          long read =
              now == null || outdated.contains(input.relation())
                  ? Recipe.Input.UNKNOWN
                  : now.version();
          return new Recipe.Input(dataset, input.relation(), read);
        };
    Recipe recipe = restored.recipe();
    Map<String, String> pastChanges = new TreeMap<>(recipe.pastChanges());
    Optional.ofNullable(pastChanges.remove(restored.formerDataset()))
        .ifPresent(change -> pastChanges.put(dataset, change));
    String firstName =
        recipe.formerDataset().isEmpty() ? restored.formerDataset() : recipe.formerDataset();
    return new Recipe(
        version,
        recipe.request().renaming(restored.formerDataset(), dataset),
        recipe.inputs().stream().map(renumber).toList(),
        recipe.outputs(),
        recipe.superseded(),
        pastChanges,
        firstName.equals(dataset) ? "" : firstName,
        recipe.lookups().stream()
            .map(each ->
                each.in(DatasetName.renamed(each.dataset(), restored.formerDataset(), dataset)))
            .toList(),
        recipe.hasLookups());
  }
}
