package org.accrete.control.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.compiler.planner.incremental.SavedChange;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.control.api.Caller;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Save;
import org.accrete.control.api.Versioned;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.RelationChange;
import org.accrete.control.state.SaveTarget;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.rows.RelationSchema;

/**
 * Saves queries' outputs in data sets. A save replaces only what its client saw: the target is
 * checked against the client's version when the query is accepted, and must be the same when it
 * ends.
 */
public final class SavedRelations {
  private static final int LONGEST_NOTE = QueryOutcome.LONGEST_REASON;

  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;

  public SavedRelations(WorkingState workingState, DatasetManager datasets) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
  }

  /** Refuses a query that reads a relation which its data set has outgrown. Returns its notes. */
  public List<String> checkReading(List<Recipe.Input> inputs) {
    return Stream.concat(
            datasets.staleness().checkReading(inputs).stream(),
            UnrecordedSaves.note(state, datasets.staleness(), inputs).stream())
        .map(note -> NameLimit.shortened(note, LONGEST_NOTE))
        .toList();
  }

  /** Refuses unless the caller could save these outputs now, if the request saves them at all. */
  public SaveTarget prepare(
      Caller caller,
      QueryRequest request,
      List<Recipe.Input> inputs,
      List<RelationSchema> outputs,
      IfMatch ifMatch) {
    if (request.saveAs().isEmpty()) {
      return SaveTarget.NONE;
    }
    String name = request.saveAs().get();
    checkPermitted(caller, name, outputs);
    datasets.budget().checkRoomToStore(caller);
    if (outputs.isEmpty()) {
      throw Refusal.badRequest("the program has no .output, so there is nothing to save");
    }
    Optional<DatasetEntry> dataset = state.find(DatasetEntry.class, name);
    if (dataset.isEmpty() && ifMatch.version().isPresent()) {
      throw ifMatch.failure("data set " + name);
    }
    dataset.ifPresent(found ->
        outputs.forEach(output -> check(found, output.relation(), request.replace(), ifMatch)));
    return target(name, outputs, RecipeInputs.withAncestors(datasets.staleness(), inputs, name));
  }

  /** Saves a query's answers in one step and returns its notes, or refuses and changes nothing. */
  public List<String> commit(
      SubmissionEntry submission, List<Recipe.Lookup> lookups, List<SavedChange> derived) {
    String name = submission.request().saveAs().orElseThrow();
    SaveTarget then = submission.target();
    SaveTarget now = target(name, submission.outputs(), then.inputs());
    if (then.created().isPresent() && !then.created().equals(now.created())) {
      throw Refusal.failed("data set " + name + " was dropped while the query ran");
    }
    List<String> relations = submission.outputs().stream().map(RelationSchema::relation).toList();
    for (String relation : relations) {
      if (!Objects.equals(then.replaced().get(relation), now.replaced().get(relation))) {
        throw Refusal.failed(
            "%s in data set %s was changed while the query ran".formatted(relation, name));
      }
    }
    checkPermitted(submission.caller(), name, submission.outputs());
    List<Long> tables =
        derived.stream()
            .filter(SavedChange::isOutput)
            .map(each -> each.added().orElseThrow().id())
            .toList();
    RecipeInputs inputs =
        RecipeInputs.of(state, datasets.staleness(), then.inputs(), name, new TreeSet<>(relations));
    Map<String, String> outrun = new OutrunReads(workingState, datasets.staleness()).of(submission);
    long version = datasets.replace(submission.caller(), name, submission.outputs(), tables);
    RelationChanges changing = new RelationChanges(workingState, datasets);
    List<RelationChange> changes = RelationChanges.named(submission, derived);
    changing.commit(name, changes.stream().filter(each -> !each.isOutput()).toList(), version);
    keep(
        name,
        StoredInputs.baseline(submission.stored(), changes, state),
        then.isKnown()
            ? new Recipe(
                    version, submission.request(), inputs.kept(), relations, inputs.superseded())
                .withLookups(Lists.concat(lookups, inputs.missing()))
                .remembering(outrun)
            : UnrecordedSaves.recipeOf(state, submission, version));
    return datasets
        .staleness()
        .reason(name, relations.getFirst())
        .map(why -> "what was saved is stale already: " + why)
        .stream()
        .toList();
  }

  /** Oldest first. */
  public List<Save> list(String dataset) {
    Map<Long, List<String>> byVersion = new TreeMap<>();
    for (DatasetEntry.StoredRelation stored : datasets.named(dataset).relations()) {
      byVersion.computeIfAbsent(stored.created(), _ -> new ArrayList<>()).add(stored.name());
    }
    List<Save> saves = new ArrayList<>();
    byVersion.forEach((version, relations) ->
        state
            .recipe(version)
            .ifPresent(recipe ->
                saves.add(
                    new Save(
                        version,
                        relations,
                        outdatedInputs(dataset, recipe),
                        state.recipeBytes(recipe.version()),
                        datasets.staleness().reason(dataset, relations.getFirst()).isPresent()))));
    return saves;
  }

  public Recipe recipe(long version) {
    return state
        .recipe(version)
        .orElseThrow(() -> Refusal.notFound("the saved relation has been dropped or replaced"));
  }

  private List<String> outdatedInputs(String dataset, Recipe recipe) {
    List<String> outdated = new ArrayList<>();
    for (Recipe.Input input : recipe.inputs()) {
      DatasetName source = DatasetName.parse(input.dataset());
      Recipe.Input here =
          source.tag().isPresent()
              ? input
              : new Recipe.Input(dataset, input.relation(), input.version());
      if (source.dataset().equals(DatasetName.parse(dataset).dataset())
          && datasets.staleness().changeOf(here).isPresent()) {
        outdated.add(
            source
                .tag()
                .map(tag -> DatasetName.ofTag(input.relation(), tag))
                .orElse(input.relation()));
      }
    }
    return outdated;
  }

  void keep(String dataset, Baseline baseline, Recipe recipe) {
    workingState.put(new RecipeEntry(recipe, baseline));
  }

  void checkPermitted(Caller caller, String name, List<RelationSchema> replaced) {
    datasets.checkAddition(caller, name, List.of(), false);
    datasets.unfound().checkAddition(name, replaced);
    datasets.budget().checkShare(caller.analyst());
  }

  /** A relation that is absent may have been dropped, at the latest with the last drop. */
  private static void check(
      DatasetEntry dataset, String relation, boolean replace, IfMatch ifMatch) {
    Optional<DatasetEntry.StoredRelation> stored = dataset.find(relation);
    String target = relation + " in data set " + dataset.name();
    if (stored.isPresent() && !replace) {
      throw Refusal.badRequest(
          "data set %s already has %s; replace it (--replace), or save under another name"
              .formatted(dataset.name(), relation));
    } else if (stored.isPresent()) {
      ifMatch.require(target, new Versioned.Dataset(dataset.name()).path());
    }
    long changed = stored.map(DatasetEntry.StoredRelation::version).orElse(dataset.lastDrop());
    ifMatch.check(target, changed, dataset.version());
  }

  private SaveTarget target(String name, List<RelationSchema> outputs, List<Recipe.Input> inputs) {
    Optional<DatasetEntry> dataset = state.find(DatasetEntry.class, name);
    Map<String, Long> replaced = new TreeMap<>();
    for (RelationSchema output : outputs) {
      dataset
          .flatMap(found -> found.find(output.relation()))
          .ifPresent(stored -> replaced.put(stored.name(), stored.version()));
    }
    return new SaveTarget(
        dataset.map(DatasetEntry::created), replaced, inputs, true, Optional.empty());
  }
}
