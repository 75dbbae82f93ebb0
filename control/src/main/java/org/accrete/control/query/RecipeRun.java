package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.compiler.link.Links;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.data.StoredInputs;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.RecipeEntry;
import org.accrete.core.simulation.SimulationLoad;

/**
 * A recipe as it would run now: linked and bound as a fresh query is, but blind to its own outputs.
 * It holds the data sets as they were when it was made.
 */
final class RecipeRun {
  /**
   * What its query is given.
   *
   * @param tables those of the binding, and what the last run left to continue from
   */
  record Bound(
      QueryRequest request,
      RecordedSnapshots inputs,
      List<Recipe.Lookup> lookups,
      Baseline baseline,
      Map<String, List<Long>> tables) {}

  private final RecipeEntry entry;
  private final DatasetEntry target;
  private final Map<String, DatasetEntry> visible = new TreeMap<>();

  /**
   * The snapshot begins with the recipe's own data set. Those that it lacks are taken as they are.
   */
  RecipeRun(RecipeEntry entry, List<DatasetEntry> snapshot, Catalogue state) {
    this.entry = entry;
    target = snapshot.getFirst();
    Lists.concat(state.all(DatasetEntry.class), snapshot)
        .forEach(each -> visible.put(each.name(), each));
    List<StoredRelation> others =
        target.relations().stream()
            .filter(each -> each.created() != entry.recipe().version())
            .toList();
    visible.put(target.name(), target.with(others, target.version()));
  }

  Recipe recipe() {
    return entry.recipe();
  }

  /** Safe for any thread, and can take a while. */
  QueryRequest link() {
    QueryRequest saved = recipe().request();
    String text =
        Links.renew(
            saved.programName(),
            saved.program(),
            saved.linkOptions(),
            name -> named(name).relations().stream().map(StoredRelation::schema).toList());
    QueryRequest.checkProgram(saved.programName(), text);
    return saved.withProgram(text);
  }

  /** Former rows say nothing of a program that now means something else, so that starts afresh. */
  Bound bind(CompiledQuery compiled, DatasetManager datasets, Catalogue state) {
    QueryRequest request = recipe().request().linkedBy(compiled.links().section());
    RecordedSnapshots inputs = bindInputs(compiled, request, state);
    requireSnapshots(compiled.program(), inputs.binding());
    List<Recipe.Lookup> lookups = RecipeLookups.of(request, compiled, inputs.binding().read());
    requireNoLoss(compiled.program(), lookups);
    boolean isSame =
        request.program().equals(recipe().request().program())
            && lookups.equals(recipe().lookups());
    Baseline baseline = isSame ? entry.baseline() : Baseline.NONE;
    StoredInputs all = new StoredInputs(inputs.binding().tables(), state);
    // What has been lost is left out, and so is derived again.
    baseline
        .relations()
        .forEach((identity, name) ->
            target
                .findAmongAll(name)
                .filter(former -> former.created() == recipe().version())
                .filter(datasets::isAvailable)
                .ifPresent(former -> all.add(StoredNames.former(identity), former)));
    return new Bound(request, inputs, lookups, baseline, all.ids());
  }

  private RecordedSnapshots bindInputs(
      CompiledQuery compiled, QueryRequest request, Catalogue state) {
    try {
      return RecordedSnapshots.bind(compiled.withoutUnreadInputs(), request, this::named, state);
    } catch (Refusal refusal) {
      throw recipe().inputs().stream()
          .filter(this::isDropped)
          .findFirst()
          .map(gone ->
              Refusal.badRequest(
                  "%s in data set %s has been dropped: %s"
                      .formatted(gone.relation(), gone.dataset(), refusal.getMessage())))
          .orElse(refusal);
    }
  }

  /** A fresh query takes the snapshots of a simulation whose {@code scale} has gone for none. */
  private void requireSnapshots(Program program, CompiledQuery.Binding binding) {
    boolean lacksSnapshots =
        binding.unbound().stream()
            .flatMap(name -> program.relation(name).inputs().stream())
            .anyMatch(directive -> directive.snapshotsOf().isPresent());
    for (Recipe.Input input : recipe().inputs()) {
      if (lacksSnapshots && input.relation().equals(SimulationLoad.SCALE) && isDropped(input)) {
        throw Refusal.failed("scale in data set " + input.dataset() + " has been dropped");
      }
    }
  }

  /**
   * A program that looked for its own output in vain would now read it, and so keep its rows. Doing
   * without it gives the same only if all of those rows are derived again.
   */
  private void requireNoLoss(Program program, List<Recipe.Lookup> lookups) {
    for (Recipe.Lookup lookup : lookups) {
      boolean isOwn =
          lookup.dataset().equals(target.name())
              && target
                  .find(lookup.relation())
                  .filter(stored -> stored.created() == recipe().version())
                  .isPresent();
      if (isOwn
          && hasRules(program, lookup.relation())
          && !(isMonotone(program) && recipe().inputs().stream().allMatch(this::hasLostNoRows))) {
        throw Refusal.failed(
            "its program now reads its own output %s, so drop that before you save it again"
                .formatted(lookup.relation()));
      }
    }
  }

  /** A relation that has only facts gets the same rows in every run. */
  private static boolean hasRules(Program program, String relation) {
    return program.strata().stream()
        .flatMap(stratum -> stratum.rules().stream())
        .anyMatch(rule -> rule.head().relation().equals(relation) && !rule.body().isEmpty());
  }

  private static boolean isMonotone(Program program) {
    return program.relations().stream().noneMatch(relation -> relation.mark().improves())
        && program.strata().stream()
            .flatMap(stratum -> stratum.rules().stream())
            .filter(rule -> program.relation(rule.head().relation()).assertion().isEmpty())
            .flatMap(rule -> rule.body().stream())
            .noneMatch(
                each -> each instanceof Literal.Negation || each instanceof Literal.Aggregate);
  }

  private boolean hasLostNoRows(Recipe.Input input) {
    return named(input.dataset()).find(input.relation()).stream()
        .allMatch(stored -> stored.created() <= input.version());
  }

  private boolean isDropped(Recipe.Input input) {
    return named(input.dataset()).find(input.relation()).isEmpty();
  }

  /** One that has been dropped matters only if the program reads something of it. */
  private DatasetEntry named(String name) {
    return visible.getOrDefault(name, DatasetEntry.empty(name, "", 0));
  }
}
