package org.accrete.control.data;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.control.api.Recipe;
import org.accrete.control.state.Catalogue;

/**
 * The inputs of a new {@link Recipe}. A query may replace a relation that it reads, directly or
 * through other saved relations. Its own save must not make it stale, so such an input gives way to
 * the inputs that it was made from.
 */
record RecipeInputs(List<Recipe.Input> kept, List<Recipe.Input> superseded) {

  /** For a query that has read these, and is about to replace those relations of a data set. */
  static RecipeInputs of(
      Catalogue state,
      Staleness now,
      List<Recipe.Input> read,
      String dataset,
      Set<String> replaced) {
    Set<Long> outdated = new HashSet<>();
    Predicate<Recipe.Input> isSuperseded =
        input ->
            now.changeOf(input).isEmpty()
                && ((input.dataset().equals(dataset) && replaced.contains(input.relation()))
                    || recipeOf(now, input)
                        .filter(made -> outdated.contains(made.version()))
                        .isPresent());
    for (Recipe recipe : state.recipes()) {
      if (recipe.inputs().stream().anyMatch(isSuperseded)) {
        outdated.add(recipe.version());
      }
    }

    Set<Recipe.Input> kept = new LinkedHashSet<>();
    Set<Long> expanded = new HashSet<>();
    Deque<Recipe.Input> open = new ArrayDeque<>(read);
    while (!open.isEmpty()) {
      Recipe.Input input = open.remove();
      if (isSuperseded.test(input)) {
        recipeOf(now, input)
            .filter(made -> expanded.add(made.version()))
            .ifPresent(made -> open.addAll(made.inputs()));
      } else {
        kept.add(input);
      }
    }
    return new RecipeInputs(List.copyOf(kept), read.stream().filter(isSuperseded).toList());
  }

  /**
   * What a query reads, and then what that was made from in the data set that it saves into: the
   * loaded relations, and those that it reads by way of other data sets. The save then follows them
   * even when the steps between have been dropped, or are not in a backup.
   */
  static List<Recipe.Input> withAncestors(Staleness now, List<Recipe.Input> read, String dataset) {
    Set<Recipe.Input> all = new LinkedHashSet<>(read);
    Set<Long> expanded = new HashSet<>();
    Deque<Recipe.Input> open = new ArrayDeque<>(read);
    while (!open.isEmpty()) {
      Recipe.Input step = open.remove();
      boolean isElsewhere = !step.dataset().equals(dataset);
      List<Recipe.Input> sources =
          recipeOf(now, step)
              .filter(made -> made.version() <= step.version() && expanded.add(made.version()))
              .map(Recipe::inputs)
              .orElse(List.of());
      for (Recipe.Input source : sources) {
        if (source.dataset().equals(dataset) && (isElsewhere || isLoaded(now, source))) {
          all.add(source);
        }
        if (isElsewhere) {
          open.add(source);
        }
      }
    }
    return List.copyOf(all);
  }

  private static boolean isLoaded(Staleness now, Recipe.Input input) {
    return now.find(input.dataset(), input.relation()).isPresent()
        && recipeOf(now, input).isEmpty();
  }

  private static Optional<Recipe> recipeOf(Staleness now, Recipe.Input input) {
    return now.recipeOf(input.dataset(), input.relation());
  }
}
