package org.accrete.control.data;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.api.Recipe;
import org.accrete.control.state.Catalogue;

/**
 * The inputs of a new {@link Recipe}. A query may replace a relation that it reads, directly or
 * through other saved relations. Its own save must not make it stale, so such an input gives way to
 * the inputs that it was made from.
 *
 * @param missing what the makers of the superseded inputs looked for, and is still not there
 */
record RecipeInputs(
    List<Recipe.Input> kept, List<Recipe.Input> superseded, List<Recipe.Lookup> missing) {

  /** For a query that has read these, and is about to save those relations in a data set. */
  static RecipeInputs of(
      Catalogue state, Staleness now, List<Recipe.Input> read, String dataset, Set<String> saved) {
    Predicate<Recipe.Input> isSaved =
        input -> input.dataset().equals(dataset) && saved.contains(input.relation());
    Set<Long> outdated = new HashSet<>();
    Predicate<Recipe.Input> isSuperseded =
        input ->
            now.changeOf(input).isEmpty()
                && (isSaved.test(input)
                    || recipeOf(now, input)
                        .filter(made -> outdated.contains(made.version()))
                        .isPresent());
    for (Recipe recipe : state.recipes()) {
      if (recipe.inputs().stream().anyMatch(isSuperseded)
          || stillMissing(now, recipe).map(Recipe.Lookup::place).anyMatch(isSaved)) {
        outdated.add(recipe.version());
      }
    }

    Set<Recipe.Input> kept = new LinkedHashSet<>();
    Set<Long> expanded = new TreeSet<>();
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
    return new RecipeInputs(
        List.copyOf(kept),
        read.stream().filter(isSuperseded).toList(),
        expanded.stream()
            .flatMap(made -> stillMissing(now, state.recipe(made).orElseThrow()))
            .toList());
  }

  private static Stream<Recipe.Lookup> stillMissing(Staleness now, Recipe recipe) {
    return recipe.lookups().stream()
        .filter(each -> !each.wasFound() && now.find(each.dataset(), each.relation()).isEmpty());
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
