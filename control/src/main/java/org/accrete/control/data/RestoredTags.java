package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.RestoredTag;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationRecord;

/**
 * Commits the load of a backup that has tags. It replays the data set's history in one commit: each
 * version in turn keeps the relations that it continues, gains its own rows, and is tagged. So the
 * versions share their tables, as they did before the backup.
 */
record RestoredTags(WorkingState workingState, DatasetManager datasets, RestoredRecipes recipes) {
  /** Refuses tags that do not fit the load. */
  void check(LoadRequest load) {
    if (load.tags().isEmpty()) {
      return;
    } else if (load.append()
        || workingState.state().find(DatasetEntry.class, load.dataset()).isPresent()) {
      throw Refusal.badRequest(
          "a backup that has tags needs a data set of its own; restore it under a name that is not"
              + " in use");
    }
    Map<String, RelationSchema> unclaimed = new TreeMap<>();
    load.relations().forEach(each -> unclaimed.put(each.relation(), each));
    Map<String, RelationSchema> all = new TreeMap<>(unclaimed);
    for (int index = 0; index < load.tags().size(); index++) {
      RestoredTag tag = load.tags().get(index);
      DatasetName.checkSpelling(tag.name(), "tag");
      UnaryOperator<String> inNext =
          index + 1 < load.tags().size() ? load.tags().get(index + 1)::nameInLoad : name -> name;
      require(!tag.relations().isEmpty() && tag.relations().containsAll(tag.continued()));
      require(tag.tagging().stale().keySet().containsAll(tag.tagging().unreadable()));
      for (String relation : tag.relations()) {
        RelationSchema own = unclaimed.remove(tag.nameInLoad(relation));
        RelationSchema next =
            tag.continued().contains(relation) ? all.get(inNext.apply(relation)) : own;
        require(own != null && next != null && own.types().equals(next.types()));
      }
    }
    require(
        !unclaimed.isEmpty()
            && load.tags().stream().map(RestoredTag::name).distinct().count()
                == load.tags().size());
  }

  /**
   * Commits any load, with or without tags. {@code additions} has one for each of its relations.
   */
  void commit(
      LoadEntry load,
      List<DatasetManager.Addition> additions,
      Optional<SimulationRecord> simulation) {
    Map<String, DatasetManager.Addition> rest = new TreeMap<>();
    additions.forEach(each -> rest.put(each.schema().relation(), each));
    String name = load.request().dataset();
    for (RestoredTag tag : load.request().tags()) {
      List<DatasetManager.Addition> own =
          tag.relations().stream()
              .map(relation ->
                  Objects.requireNonNull(rest.remove(tag.nameInLoad(relation))).named(relation))
              .toList();
      datasets.put(load.caller(), name, own, tag.simulation());
      recipes.adopt(load, Optional.of(tag));
      new Tags(workingState, datasets).keep(datasets.named(name), tag.name(), tag.tagging());
      long version = workingState.issueVersion();
      DatasetEntry dataset = datasets.named(name);
      workingState.put(
          dataset.with(
              dataset.relations().stream()
                  .filter(each -> tag.continued().contains(each.name()))
                  .map(each ->
                      workingState.state().recipe(each.created()).isPresent()
                          ? each.createdAt(version)
                          : each)
                  .toList(),
              version));
    }
    datasets.put(load.caller(), name, List.copyOf(rest.values()), simulation);
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw Refusal.badRequest(
          "the tags do not fit the load's relations; pass on the relations that /sources/backup"
              + " gave");
    }
  }
}
