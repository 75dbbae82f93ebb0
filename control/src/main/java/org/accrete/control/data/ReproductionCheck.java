package org.accrete.control.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.Recipe;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.QueryOutcome;
import org.accrete.core.rows.RowOrigin;

/**
 * A backup of format 6 does not say whether rows were appended to a saved relation, and a refresh
 * must not delete such rows. So it first runs the recipe on the rows that were there at the
 * restore. If that gives exactly the stored rows, none was appended.
 */
public final class ReproductionCheck {
  private ReproductionCheck() {}

  /** Whether an output of this recipe is in doubt. */
  public static boolean isNeeded(DatasetEntry dataset, long recipe) {
    return RefreshResults.outputsOf(dataset, recipe).stream()
        .anyMatch(ReproductionCheck::isInDoubt);
  }

  /** The data set without what it has gained since the recipe, as far as its segments tell. */
  public static DatasetEntry asItWas(DatasetEntry dataset, Recipe recipe, Catalogue state) {
    Set<String> read =
        recipe.inputs().stream().map(Recipe.Input::relation).collect(Collectors.toSet());
    List<StoredRelation> then = new ArrayList<>();
    for (StoredRelation now : dataset.relations()) {
      List<Long> older =
          now.tables().stream()
              .filter(id -> state.table(id).span().orElseThrow().firstVersion() <= recipe.version())
              .toList();
      if (!older.isEmpty() && now.removed().isEmpty()) {
        then.add(now.in(older));
      } else if (read.contains(now.name())) {
        then.add(now);
      }
    }
    return dataset.with(then, dataset.version());
  }

  /** The segments that such checks will read, which compaction must keep apart from later ones. */
  static Stream<List<Long>> segmentsToRead(Catalogue state) {
    return state.all(DatasetEntry.class).stream()
        .filter(dataset -> !dataset.isTag())
        .flatMap(dataset ->
            dataset.relations().stream()
                .filter(ReproductionCheck::isInDoubt)
                .flatMap(output -> state.recipe(output.created()).stream())
                .limit(1)
                .map(recipe -> asItWas(dataset, recipe, state).tables()));
  }

  /** Ends the doubt about each of the recipe's relations that has the rows of its namesake here. */
  public static void settle(
      WorkingState workingState,
      DatasetEntry dataset,
      long recipe,
      List<QueryReport.Output> found) {
    Predicate<StoredRelation> isReproduced =
        stored ->
            stored.created() == recipe
                && isInDoubt(stored)
                && found.contains(summary(stored, workingState.state()));
    workingState.put(
        dataset.withEach(each -> isReproduced.test(each) ? each.from(RowOrigin.SAVED) : each));
  }

  private static QueryReport.Output summary(StoredRelation stored, Catalogue state) {
    QueryOutcome.SavedAnswer rows = RefreshResults.answerOf(stored, state);
    return new QueryReport.Output(stored.name(), rows.rows(), rows.digest());
  }

  private static boolean isInDoubt(StoredRelation stored) {
    return stored.origin() == RowOrigin.SAVED_AND_PERHAPS_LOADED;
  }
}
