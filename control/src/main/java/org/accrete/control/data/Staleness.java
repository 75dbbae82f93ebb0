package org.accrete.control.data;

import static org.accrete.control.api.Recipe.NOWHERE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.accrete.compiler.check.StronglyConnectedComponents;
import org.accrete.compiler.link.Links;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Tagging;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.StaleRelation;

/**
 * Which saved relations are stale, at one version of the catalogue. One is stale if a relation that
 * it was made from has changed since, or is stale itself, or if one that its query looked for in
 * vain has come.
 *
 * <p>If the change was in its own data set, it contradicts the relations beside it, as trees do
 * that lack the newest snapshot. No query may read it then. Otherwise it is an older result, and
 * can be read. So can one whose input was only dropped, as raw rows are to free the disks.
 *
 * <p>A recipe's inputs are older than the recipe, so one pass in order of version judges them all.
 * A tag's relations stay as they were judged when it was made, unless a doubt has arisen since.
 */
final class Staleness {

  private final Catalogue state;

  /** Trees, because users choose the names, and so could make their hashes collide. */
  private final Map<String, Map<String, DatasetEntry.StoredRelation>> relations = new TreeMap<>();

  /** For each stale recipe, and each data set in which its inputs have changed, one such change. */
  private final Map<Long, NavigableMap<String, String>> changes = new HashMap<>();

  /**
   * For each recipe that has a {@linkplain Recipe#doubt doubt}, or read the outputs of one, why.
   */
  private final Map<Long, String> doubts = new HashMap<>();

  Staleness(Catalogue state) {
    this.state = state;
    for (Recipe recipe : state.recipes()) {
      NavigableMap<String, String> found = lastingChanges(recipe);
      for (Recipe.Input input : recipe.inputs()) {
        Optional<String> change = changeOf(input);
        if (change.isEmpty()) {
          changesOf(input.dataset(), input.relation()).forEach(found::putIfAbsent);
        } else {
          found.putIfAbsent(
              wasOnlyDropped(input, recipe) ? NOWHERE : input.dataset(), change.get());
          // It may have been renewed because of a change in this recipe's own data set.
          recipeOf(input.dataset(), input.relation()).stream()
              .flatMap(renewed -> renewed.inputs().stream())
              .filter(source -> source.version() > input.version())
              .forEach(
                  source -> found.putIfAbsent(source.dataset(), nameOf(source) + " has changed"));
        }
      }
      for (Recipe.Lookup lookup : overturnedLookups(recipe)) {
        found.putIfAbsent(
            lookup.dataset(),
            nameOf(lookup.place())
                + (lookup.wasFound() ? " has changed its columns" : " has been added"));
      }
      recipe
          .doubt()
          .or(() ->
              recipe.inputs().stream()
                  .map(input -> doubts.get(input.version()))
                  .filter(Objects::nonNull)
                  .findFirst())
          .ifPresent(why -> doubts.put(recipe.version(), why));
      if (!found.isEmpty()) {
        changes.put(recipe.version(), found);
      }
    }
  }

  /**
   * The stale recipes that read relations which are about to be dropped. Each now remembers why it
   * is stale, since the evidence goes with those relations.
   */
  List<Recipe> beforeDrop(String dataset, Optional<String> relation) {
    List<Recipe> remembering = new ArrayList<>();
    for (Recipe recipe : state.recipes()) {
      boolean readsIt =
          recipe.inputs().stream()
              .anyMatch(input ->
                  input.dataset().equals(dataset)
                      && relation.map(input.relation()::equals).orElse(true));
      // The evidence on a superseded input may lie in any relation.
      Map<String, String> known =
          readsIt
              ? new TreeMap<>(
                  changes.getOrDefault(recipe.version(), Collections.emptyNavigableMap()))
              : lastingChanges(recipe);
      known.remove(NOWHERE);
      if (!recipe.remembering(known).pastChanges().equals(recipe.pastChanges())
          && isRenewable(recipe)) {
        remembering.add(recipe.remembering(known));
      }
    }
    return remembering;
  }

  /** Those that the recipe remembers, and those of its superseded inputs. */
  private NavigableMap<String, String> lastingChanges(Recipe recipe) {
    NavigableMap<String, String> found = new TreeMap<>(recipe.pastChanges());
    for (Recipe.Input input : new SupersededInputs(state, this, recipe).changed()) {
      found.putIfAbsent(input.dataset(), changeOf(input).orElseThrow());
    }
    return found;
  }

  /** Those that would end otherwise now. A save is not made stale by its own outputs. */
  List<Recipe.Lookup> overturnedLookups(Recipe recipe) {
    return recipe.lookups().stream()
        .filter(lookup ->
            find(lookup.dataset(), lookup.relation())
                .filter(now -> now.created() != recipe.version())
                .filter(now ->
                    !lookup.wasFound() || !Links.columnsOf(now.schema()).equals(lookup.columns()))
                .isPresent())
        .toList();
  }

  /** What the recipe was made from, and what else it would read now. */
  List<Recipe.Input> sourcesOf(Recipe recipe) {
    return Lists.concat(
        recipe.inputs(), overturnedLookups(recipe).stream().map(Recipe.Lookup::place).toList());
  }

  /** If not, only tags have it. */
  private boolean isRenewable(Recipe recipe) {
    return recipe.request().saveAs().stream()
        .flatMap(
            dataset -> recipe.outputs().stream().flatMap(output -> find(dataset, output).stream()))
        .anyMatch(stored -> stored.created() == recipe.version());
  }

  /** Why the relation is stale, if it is. */
  Optional<String> reason(String dataset, String relation) {
    NavigableMap<String, String> found = changesOf(dataset, relation);
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(found.getOrDefault(dataset, found.firstEntry().getValue()));
  }

  /**
   * Refuses a query that may not read these relations. Returns its notes on those that are stale.
   */
  List<String> checkReading(List<Recipe.Input> inputs) {
    List<Recipe.Input> contradicting =
        inputs.stream().filter(each -> contradicts(each.dataset(), each.relation())).toList();
    if (!contradicting.isEmpty()) {
      throw Refusal.badRequest(explain(contradicting));
    }
    return advice(inputs);
  }

  /** The data set's stale relations. */
  List<StaleRelation> within(DatasetEntry dataset) {
    List<StaleRelation> stale = new ArrayList<>();
    for (DatasetEntry.StoredRelation stored : dataset.relations()) {
      Set<String> changed = changesOf(dataset.name(), stored.name()).keySet();
      if (!changed.isEmpty()) {
        stale.add(
            new StaleRelation(dataset.name(), stored.name(), !changed.equals(Set.of(NOWHERE))));
      }
    }
    return stale;
  }

  /**
   * The data set's stale recipes, each after those whose outputs it reads, and else oldest first.
   */
  List<Long> renewalOrder(DatasetEntry dataset) {
    List<Long> stale = dataset.recipes().stream().filter(changes::containsKey).sorted().toList();
    Function<Long, Set<Long>> staleSources =
        version ->
            sourcesOf(state.recipe(version).orElseThrow()).stream()
                .filter(source -> source.dataset().equals(dataset.name()))
                .flatMap(source -> find(source.dataset(), source.relation()).stream())
                .map(DatasetEntry.StoredRelation::created)
                .filter(changes::containsKey)
                .collect(Collectors.toCollection(TreeSet::new));
    return StronglyConnectedComponents.of(stale, staleSources).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Whether a change in its own data set has made the relation stale. */
  boolean contradicts(String dataset, String relation) {
    return changesOf(dataset, relation).containsKey(dataset);
  }

  /** Why some of these relations are stale and what to do about it, if any is. */
  List<String> advice(List<Recipe.Input> inputs) {
    List<Recipe.Input> stale =
        inputs.stream()
            .filter(each -> reason(each.dataset(), each.relation()).isPresent())
            .toList();
    return stale.isEmpty() ? List.of() : List.of(explain(stale));
  }

  Optional<DatasetEntry.StoredRelation> find(String dataset, String relation) {
    return Optional.ofNullable(relations.computeIfAbsent(dataset, this::byName).get(relation));
  }

  /** The recipe of the relation that has this name now, if that was saved and can be renewed. */
  Optional<Recipe> recipeOf(String dataset, String relation) {
    return find(dataset, relation)
        .filter(_ -> !DatasetName.isTag(dataset))
        .flatMap(stored -> state.recipe(stored.created()));
  }

  /** What has happened to the input since it was read, if anything. */
  Optional<String> changeOf(Recipe.Input input) {
    String name = nameOf(input);
    Optional<DatasetEntry.StoredRelation> now = find(input.dataset(), input.relation());
    if (now.isEmpty()) {
      return Optional.of(name + " has been dropped");
    } else if (now.get().version() == input.version()) {
      return Optional.empty();
    } else if (input.version() == Recipe.Input.UNKNOWN) {
      return Optional.of(name + " has changed");
    }
    boolean onlyGrew = now.get().created() <= input.version();
    return Optional.of(name + (onlyGrew ? " has gained rows" : " has been replaced"));
  }

  static String nameOf(Recipe.Input input) {
    return input.relation() + " in data set " + input.dataset();
  }

  /** If its data set has grown since the save, the input may have grown before it was dropped. */
  private boolean wasOnlyDropped(Recipe.Input input, Recipe recipe) {
    return find(input.dataset(), input.relation()).isEmpty()
        && lastAppend(input.dataset()) < recipe.version();
  }

  private long lastAppend(String dataset) {
    return state.find(DatasetEntry.class, dataset).map(DatasetEntry::lastAppend).orElse(0L);
  }

  private String explain(List<Recipe.Input> stale) {
    List<String> lines = new ArrayList<>();
    for (Recipe.Input each : stale) {
      lines.add(
          "%s is stale: %s since it was computed."
              .formatted(nameOf(each), reason(each.dataset(), each.relation()).orElseThrow()));
    }
    return String.join("\n", lines) + "\n" + RenewalAdvice.of(this, stale);
  }

  private NavigableMap<String, String> changesOf(String dataset, String relation) {
    Tagging tag =
        state.find(DatasetEntry.class, dataset).flatMap(DatasetEntry::tagging).orElse(null);
    if (tag != null) {
      String why =
          tag.stale()
              .getOrDefault(
                  relation,
                  find(dataset, relation).map(stored -> doubts.get(stored.created())).orElse(null));
      return why == null
          ? Collections.emptyNavigableMap()
          : new TreeMap<>(Map.of(tag.unreadable().contains(relation) ? dataset : NOWHERE, why));
    }
    return find(dataset, relation)
        .map(stored -> changes.get(stored.created()))
        .orElse(Collections.emptyNavigableMap());
  }

  private Map<String, DatasetEntry.StoredRelation> byName(String dataset) {
    Map<String, DatasetEntry.StoredRelation> all = new TreeMap<>();
    state
        .find(DatasetEntry.class, dataset)
        .ifPresent(found -> found.relations().forEach(stored -> all.put(stored.name(), stored)));
    return all;
  }
}
