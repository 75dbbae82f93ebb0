package org.accrete.control.data;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.RelationChange;
import org.accrete.control.state.StaleRelation;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TablePin;
import org.accrete.core.plan.Table;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.Statistics;

/**
 * Holds back what the queries of a refresh derive, and then saves all of it in one commit.
 *
 * <p>Invariant: every query of a refresh reads one snapshot of the data sets, plus the results of
 * the queries before it. The commit records those very versions, so whatever has changed meanwhile
 * leaves the results stale, and never wrong. It replaces only relations that are still as their
 * recipes saved them, so it can destroy nothing that a user stored.
 */
public final class RefreshResults {
  /** For so long, compaction leaves a query's answer to be fetched. */
  private static final long FETCH_MILLIS = 120_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;
  private final SavedRelations saves;
  private final RelationChanges changing;

  public RefreshResults(WorkingState workingState, DatasetManager datasets) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
    saves = new SavedRelations(workingState, datasets);
    changing = new RelationChanges(workingState, datasets);
  }

  /** Refuses unless the caller could save in the data set now. */
  public void checkPermitted(Caller caller, String dataset) {
    saves.checkPermitted(caller, datasets.named(dataset).name(), List.of());
    datasets.budget().checkRoomToStore(caller);
  }

  /** Takes the snapshot, and lists the recipes that are stale in it. */
  public RefreshEntry begin(RefreshEntry queued) {
    DatasetEntry dataset = datasets.named(queued.dataset());
    Staleness staleness = datasets.staleness();
    List<Long> recipes = staleness.renewalOrder(dataset);
    List<DatasetEntry> snapshot =
        Stream.concat(
                Stream.of(dataset.name()),
                recipes.stream().map(saves::recipe).flatMap(RefreshResults::datasetsOf))
            .distinct()
            .flatMap(name -> state.find(DatasetEntry.class, name).stream())
            .toList();
    List<StaleRelation> stale =
        snapshot.stream().flatMap(each -> staleness.within(each).stream()).toList();
    return queued
        .with(new RefreshEntry.Work(snapshot, recipes, false, List.of(), stale, false))
        .withSkipped(
            staleness.within(dataset).stream().map(StaleRelation::relation).toList(), List.of());
  }

  private static Stream<String> datasetsOf(Recipe recipe) {
    return Stream.of(
            recipe.inputs().stream().map(Recipe.Input::dataset),
            recipe.request().dataset().stream(),
            recipe.request().invocation().datasets().stream())
        .flatMap(names -> names);
  }

  /** Refuses a recipe that must not be run again, whatever it would read. */
  public void checkRenewable(DatasetEntry dataset, Recipe recipe) {
    for (StoredRelation output : outputsOf(datasets.named(dataset.name()), recipe.version())) {
      Optional<String> loss = output.origin().lossOnRenewal(output.name());
      if (loss.isPresent()) {
        throw Refusal.failed(loss.get());
      }
    }
    if (!RenewalAdvice.canRunAgain(dataset.name(), recipe)) {
      throw Refusal.failed("the query that saved it cannot simply be run again");
    }
  }

  /**
   * Refuses a query of the refresh that would miss one of its recipe's inputs, read an outdated
   * one, or have nothing new to read. Returns its notes.
   */
  public List<String> checkReading(
      RefreshEntry refresh, Recipe recipe, List<Recipe.Input> read, List<Recipe.Lookup> lookups) {
    DatasetEntry dataset = refresh.work().orElseThrow().snapshot().getFirst();
    Set<Recipe.Input> former =
        recipe.inputs().stream().map(Recipe.Input::place).collect(Collectors.toSet());
    for (Recipe.Lookup lookup : lookups) {
      if (!lookup.wasFound()
          && former.contains(lookup.place())
          && !recipe.lookups().contains(lookup)) {
        throw Refusal.failed(Staleness.nameOf(lookup.place()) + " has been dropped");
      }
    }
    List<StaleRelation> stale = staleAmong(read, refresh);
    Optional<StaleRelation> obstacle = stale.stream().filter(StaleRelation::isOutdated).findFirst();
    if (recipe.pastChanges().isEmpty()
        && Set.copyOf(recipe.inputs()).containsAll(read)
        && recipe.lookups().equals(lookups)) {
      obstacle = obstacle.or(() -> stale.stream().findFirst());
    }
    if (obstacle.isPresent()) {
      throw Refusal.failed(
          "it is made from %s in data set %s, which stays stale"
              .formatted(obstacle.get().relation(), obstacle.get().dataset()));
    }
    return saves.checkReading(
        read.stream().filter(input -> !input.dataset().equals(dataset.name())).toList());
  }

  /** Those of these relations that are stale in the snapshot, with the results so far. */
  private static List<StaleRelation> staleAmong(List<Recipe.Input> read, RefreshEntry refresh) {
    Map<Recipe.Input, Long> versions = new HashMap<>();
    read.forEach(input -> versions.put(input.place(), input.version()));
    List<StaleRelation> stale = new ArrayList<>();
    for (StaleRelation then : refresh.work().orElseThrow().stale()) {
      Long version =
          versions.get(new Recipe.Input(then.dataset(), then.relation(), Recipe.Input.UNKNOWN));
      if (version != null && !Table.Span.isPending(version)) {
        stale.add(then);
      } else if (version != null && refresh.skipped().contains(then.relation())) {
        stale.add(new StaleRelation(then.dataset(), then.relation(), false));
      }
    }
    return stale;
  }

  /**
   * Puts what a query has derived into its refresh's snapshot, and returns its outputs.
   *
   * @param sorted the answers that have an order, which a saved relation has not
   */
  public Map<String, QueryOutcome.SavedAnswer> add(
      SubmissionEntry query,
      List<Recipe.Lookup> lookups,
      NextAction.Done done,
      Map<String, Table> sorted) {
    RefreshEntry refresh =
        state.all(RefreshEntry.class).stream()
            .filter(each -> each.queries().contains(query.query()))
            .findAny()
            .orElseThrow();
    RefreshEntry.Work work = refresh.work().orElseThrow();
    List<RelationChange> changes = RelationChanges.named(query, done.changes());
    long version = Table.Span.pendingVersion(query.query());
    List<RefreshEntry.Result> results = new ArrayList<>(work.results());
    results.add(
        new RefreshEntry.Result(
            work.waiting().getFirst(),
            version,
            query.target().inputs(),
            StoredInputs.baseline(query.stored(), changes, state),
            changes,
            query.request().program().substring(query.request().unlinkedProgram().length()),
            lookups));
    List<DatasetEntry> snapshot = new ArrayList<>(work.snapshot());
    snapshot.set(0, changing.applied(snapshot.getFirst(), changes, version));

    Map<String, QueryOutcome.SavedAnswer> answers = new TreeMap<>();
    List<StoredRelation> outputs = outputsOf(snapshot.getFirst(), version);
    for (StoredRelation output : outputs) {
      Table inOrder = sorted.get(output.name());
      answers.put(
          output.name(),
          answerOf(
              inOrder == null ? output : output.in(List.of(inOrder.id())).withRemoved(List.of()),
              state));
    }
    List<String> names = List.copyOf(answers.keySet());
    boolean staysStale = !staleAmong(query.target().inputs(), refresh).isEmpty();
    workingState.put(
        refresh
            .with(work.next(snapshot, List.copyOf(results)))
            .withRefreshed(names)
            .withSkipped(staysStale ? names : List.of(), notesOn(refresh, done, names)));
    String pin = refresh.dataset() + "/" + outputs.getFirst().name();
    long untilMillis = workingState.millis() + FETCH_MILLIS;
    workingState.put(
        new TablePin(
            "refreshed/" + pin,
            answers.values().stream()
                .flatMap(each -> Lists.concat(each.segments(), each.removed()).stream())
                .toList(),
            untilMillis));
    if (!sorted.isEmpty()) {
      // These tables belong to no stored relation.
      List<Long> tables = sorted.values().stream().map(Table::id).toList();
      workingState.put(new TablePin("sorted/" + pin, tables, untilMillis).unconditional());
    }
    return answers;
  }

  /**
   * The planner cannot tell why it was given nothing. Room is left for notes on what is skipped.
   */
  private List<String> notesOn(RefreshEntry refresh, NextAction.Done done, List<String> outputs) {
    if (refresh.notes().size() >= RefreshEntry.MOST_NOTES / 2) {
      return List.of();
    }
    return refresh.queries().reversed().stream()
        .skip(1)
        .limit(1)
        .flatMap(query -> state.find(QueryOutcome.class, query).stream())
        .filter(outcome -> outcome.state() == QueryState.FAILED)
        .map(failed ->
            List.of(
                "all of %s was computed afresh, since query %d, which sought only the changes, failed"
                    .formatted(String.join(", ", outputs), failed.query())))
        .findAny()
        .orElse(done.notes());
  }

  private static QueryOutcome.SavedAnswer answerOf(StoredRelation output, Catalogue state) {
    ToLongFunction<ToLongFunction<Statistics>> net =
        measure -> sum(output.tables(), measure, state) - sum(output.removed(), measure, state);
    return new QueryOutcome.SavedAnswer(
        net.applyAsLong(Statistics::rows),
        net.applyAsLong(Statistics::digest),
        output.tables(),
        output.removed());
  }

  private static long sum(List<Long> tables, ToLongFunction<Statistics> measure, Catalogue state) {
    return tables.stream().map(table -> state.table(table).statistics()).mapToLong(measure).sum();
  }

  /** Saves every result and returns advice on what was skipped, or refuses and changes nothing. */
  public List<String> commit(RefreshEntry refresh) {
    String name = refresh.dataset();
    RefreshEntry.Work work = refresh.work().orElseThrow();
    saves.checkPermitted(refresh.caller(), datasets.named(name).name(), List.of());
    work.results().forEach(result -> checkUnchanged(datasets.named(name), result));
    Map<Long, Long> committed = new HashMap<>();
    LongUnaryOperator real = version -> committed.getOrDefault(version, version);
    for (RefreshEntry.Result result : work.results()) {
      Recipe former = saves.recipe(result.recipe());
      List<Recipe.Input> read = renumbered(result.read(), real);
      List<Recipe.Input> inputs = RecipeInputs.withAncestors(datasets.staleness(), read, name);
      Map<String, String> outrun =
          new OutrunReads(workingState, datasets.staleness()).of(work, read);
      long version = workingState.issueVersion();
      committed.put(result.pendingVersion(), version);
      changing.commit(name, result.changes(), version);
      saves.keep(
          name,
          renumbered(result.baseline(), real),
          new Recipe(
                  version,
                  former.request().linkedBy(result.links()),
                  inputs,
                  former.outputs(),
                  List.of())
              .withLookups(result.lookups())
              .remembering(outrun));
    }
    refresh.queries().stream()
        .flatMap(query -> state.find(SubmissionEntry.class, query).stream())
        .filter(query ->
            query.inputs().stream().anyMatch(each -> committed.containsKey(each.version())))
        .forEach(query -> workingState.put(query.withInputs(renumbered(query.inputs(), real))));
    if (!work.results().isEmpty()) {
      CachedPieces.renumber(real, workingState);
      workingState.logAfterCommit(refresh.caller().analyst() + " refreshed data set " + name);
    }
    return datasets
        .staleness()
        .advice(
            refresh.skipped().stream()
                .map(relation -> new Recipe.Input(name, relation, 0))
                .toList());
  }

  private void checkUnchanged(DatasetEntry dataset, RefreshEntry.Result result) {
    for (RelationChange change : result.changes()) {
      String name = change.schema().relation();
      Optional<StoredRelation> now =
          dataset.findAmongAll(name).filter(each -> each.version() == result.recipe());
      if (change.isOutput() && now.isEmpty()) {
        throw Refusal.failed(
            "%s in data set %s was changed or dropped meanwhile".formatted(name, dataset.name()));
      } else if (change.continues() && now.filter(each -> fits(change, each)).isEmpty()) {
        throw Refusal.failed(
            "%s in data set %s was clustered anew meanwhile".formatted(name, dataset.name()));
      }
    }
  }

  /** Tombstones must lie beside the rows that they cancel. */
  private boolean fits(RelationChange change, StoredRelation relation) {
    return change.removed().map(state::table).stream()
        .allMatch(removed ->
            relation.allTables().stream().map(state::table).allMatch(removed::hasLayoutOf));
  }

  private static List<Recipe.Input> renumbered(List<Recipe.Input> inputs, LongUnaryOperator real) {
    return inputs.stream()
        .map(each ->
            new Recipe.Input(each.dataset(), each.relation(), real.applyAsLong(each.version())))
        .toList();
  }

  private static Baseline renumbered(Baseline baseline, LongUnaryOperator real) {
    Map<String, List<Table.Span>> inputs = new TreeMap<>(baseline.inputs());
    inputs.replaceAll((_, spans) ->
        spans.stream()
            .map(span ->
                new Table.Span(
                    span.relation(),
                    real.applyAsLong(span.firstVersion()),
                    real.applyAsLong(span.lastVersion())))
            .toList());
    return new Baseline(inputs, baseline.relations());
  }

  /** An output that has since been dropped or replaced must stay so. */
  public static List<StoredRelation> outputsOf(DatasetEntry dataset, long recipe) {
    return dataset.relations().stream().filter(each -> each.created() == recipe).toList();
  }
}
