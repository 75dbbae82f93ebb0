package org.accrete.control.data;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.Recipe;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry.StoredRelation;

/**
 * The inputs that a save made stale, since it replaced what they were made from. Renewing one from
 * the save's own rows must leave the save current, or neither could ever be. Any other change
 * counts.
 */
record SupersededInputs(Catalogue state, Staleness now, Recipe recipe) {
  /** Those that have changed in another way. */
  List<Recipe.Input> changed() {
    return recipe.superseded().stream()
        .map(this::afterRestore)
        .filter(input -> !isOutput(input))
        .filter(
            input -> now.find(input.dataset(), input.relation()).filter(this::counts).isPresent())
        .toList();
  }

  /** A restore keeps their former names and versions, but also the order of the saves. */
  private Recipe.Input afterRestore(Recipe.Input input) {
    String dataset =
        recipe.formerDataset().isEmpty()
            ? input.dataset()
            : DatasetName.renamed(input.dataset(), recipe.formerDataset(), target());
    return new Recipe.Input(dataset, input.relation(), recipe.version());
  }

  private boolean counts(StoredRelation stored) {
    return stored.version() > recipe.version()
        && (stored.version() != stored.created() || !mayComeFromOutputs(stored));
  }

  /**
   * It may if one of the steps between has gone. Steps are followed by name, since a restore leaves
   * the versions of other data sets behind.
   */
  private boolean mayComeFromOutputs(StoredRelation stored) {
    Set<Long> visited = new HashSet<>();
    Deque<Long> open = new ArrayDeque<>(List.of(stored.created()));
    while (!open.isEmpty()) {
      for (Recipe.Input input : state.recipe(open.remove()).map(now::sourcesOf).orElse(List.of())) {
        Optional<Long> maker =
            now.find(input.dataset(), input.relation()).map(StoredRelation::created);
        boolean mayBeLater =
            input.version() == Recipe.Input.UNKNOWN || input.version() >= recipe.version();
        if (isOutput(input) || (maker.isEmpty() && mayBeLater)) {
          return true;
        }
        maker.filter(visited::add).ifPresent(open::add);
      }
    }
    return false;
  }

  private boolean isOutput(Recipe.Input input) {
    return input.dataset().equals(target()) && recipe.outputs().contains(input.relation());
  }

  private String target() {
    return recipe.request().saveAs().orElse("");
  }
}
