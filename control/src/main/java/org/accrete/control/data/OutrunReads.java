package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.accrete.control.api.Recipe;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.StaleRelation;
import org.accrete.control.state.SubmissionEntry;

/**
 * Inputs that change and are then dropped, all while a save or a refresh reads them. The evidence
 * of the change goes with the relation, so the drop marks the running work, and its commit passes
 * the mark on to the recipe.
 */
record OutrunReads(WorkingState workingState, Staleness now) {
  /** Comes before the drop of one relation, or else of all. */
  void mark(String dataset, Optional<String> relation) {
    Catalogue state = workingState.state();
    Predicate<Recipe.Input> isOutrun =
        input ->
            input.dataset().equals(dataset)
                && relation.map(input.relation()::equals).orElse(true)
                && now.find(dataset, input.relation()).isPresent()
                && (now.changeOf(input).isPresent() || now.contradicts(dataset, input.relation()));
    for (SubmissionEntry query : state.all(SubmissionEntry.class)) {
      List<Recipe.Input> inputs = query.target().inputs();
      if (query.target().refreshed().isEmpty() && inputs.stream().anyMatch(isOutrun)) {
        workingState.put(
            query.withTarget(
                query
                    .target()
                    .reading(
                        inputs.stream()
                            .map(each -> isOutrun.test(each) ? each.place() : each)
                            .toList())));
      }
    }
    for (RefreshEntry refresh : state.all(RefreshEntry.class)) {
      refresh
          .work()
          .ifPresent(work -> {
            List<StaleRelation> outrun =
                work.snapshot().stream()
                    .flatMap(then -> then.relations().stream().map(each -> inputOf(then, each)))
                    .filter(isOutrun)
                    .map(OutrunReads::outdated)
                    .toList();
            if (!outrun.isEmpty()) {
              workingState.put(refresh.with(work.withStale(outrun)));
            }
          });
    }
  }

  /** The past changes of a save's recipe. */
  Map<String, String> of(SubmissionEntry save) {
    return changes(save.inputs(), input -> save.target().inputs().contains(input.place()));
  }

  /** The same for a result of a refresh, which has read these. */
  Map<String, String> of(RefreshEntry.Work work, List<Recipe.Input> read) {
    return changes(read, input -> work.stale().contains(outdated(input)));
  }

  private Map<String, String> changes(List<Recipe.Input> read, Predicate<Recipe.Input> isMarked) {
    Map<String, String> changes = new TreeMap<>();
    read.stream()
        .filter(isMarked)
        .filter(input -> now.find(input.dataset(), input.relation()).isEmpty())
        .forEach(input -> changes.put(input.dataset(), Staleness.nameOf(input) + " has changed"));
    return changes;
  }

  private static Recipe.Input inputOf(DatasetEntry dataset, DatasetEntry.StoredRelation stored) {
    return new Recipe.Input(dataset.name(), stored.name(), stored.version());
  }

  private static StaleRelation outdated(Recipe.Input input) {
    return new StaleRelation(input.dataset(), input.relation(), true);
  }
}
