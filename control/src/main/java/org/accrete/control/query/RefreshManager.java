package org.accrete.control.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.context.Saving;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.RefreshReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.data.RefreshResults;
import org.accrete.control.data.StoredInputs;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SaveTarget;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.QueryState;

/**
 * Runs the recipes of a data set's stale relations again, oldest first, each as an ordinary query.
 * All of its progress is in the catalogue, so a new leader carries on. The refreshes of one data
 * set take turns. {@link RefreshResults} makes each atomic.
 */
public final class RefreshManager {
  private static final int MOST_UNFINISHED_EACH = 16;
  private static final long LONGEST_WAIT_MILLIS = 60_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;
  private final RefreshResults results;
  private final QueryScheduler queryScheduler;
  private final StatusReporter statusReporter;
  private final Set<Long> unfinished = new TreeSet<>();

  /** By refresh, the program of its first waiting recipe. */
  private final Map<Long, CompletableFuture<CompiledQuery>> compiling = new HashMap<>();

  RefreshManager(
      LeaderContext context,
      WorkingState workingState,
      DatasetManager datasets,
      RefreshResults results,
      QueryScheduler queryScheduler,
      StatusReporter statusReporter) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
    this.results = results;
    this.queryScheduler = queryScheduler;
    this.statusReporter = statusReporter;
    state.all(RefreshEntry.class).stream()
        .filter(refresh -> !refresh.state().ended())
        .forEach(refresh -> unfinished.add(refresh.id()));
  }

  public LeaderReply begin(Caller caller, String requestId, String dataset) {
    results.checkPermitted(caller, dataset);
    if (unfinished.stream()
            .filter(id -> entry(id).caller().analyst().equals(caller.analyst()))
            .count()
        >= MOST_UNFINISHED_EACH) {
      throw Refusal.unavailable(
          MOST_UNFINISHED_EACH + " of your refreshes are unfinished; try again later");
    }
    long id = workingState.issueTables(1);
    workingState.put(RefreshEntry.queued(id, caller, dataset));
    workingState.put(
        new RequestReceipt(
            RequestReceipt.name("refresh", caller, requestId), id, workingState.millis()));
    unfinished.add(id);
    return status(id);
  }

  public LeaderReply status(long id) {
    RefreshEntry refresh = entry(id);
    List<QueryReport> queries =
        refresh.queries().stream()
            .flatMap(query -> state.find(SubmissionEntry.class, query).stream())
            .map(query -> statusReporter.of(query, true))
            .toList();
    boolean hasEnded = refresh.state().ended();
    return new LeaderReply.Refresh(
        new RefreshReport(
            id,
            refresh.dataset(),
            refresh.state(),
            refresh.reason(),
            queries,
            hasEnded ? refresh.refreshed() : List.of(),
            hasEnded ? refresh.skipped() : List.of(),
            refresh.notes()));
  }

  public DeferredReply await(long id, long timeoutNanos) {
    DeferredReply ended =
        () -> unfinished.contains(id) ? Optional.empty() : Optional.of(status(id));
    return ended.within(
        workingState, Math.min(LONGEST_WAIT_MILLIS, timeoutNanos / 1_000_000), () -> status(id));
  }

  /** What the planner would be told if this recipe of the data set were run again now. */
  PlanningContext contextOf(RecipeEntry recipe, DatasetEntry dataset, CompiledQuery compiled) {
    var inputs =
        RecordedSnapshots.bind(compiled, recipe.recipe().request(), datasets::named, state)
            .binding()
            .tables();
    List<String> outputs =
        RefreshResults.outputsOf(dataset, recipe.recipe().version()).stream()
            .map(StoredRelation::name)
            .toList();
    return queryScheduler
        .planningContext(compiled, withFormer(inputs, recipe, dataset), SealedWork.none(0))
        .with(Optional.of(new Saving(outputs, Optional.of(recipe.baseline().inputs()))));
  }

  void step() {
    Set<String> busy = new HashSet<>();
    for (long id : List.copyOf(unfinished)) {
      if (busy.add(entry(id).dataset())) {
        try {
          while (advance(entry(id))) {
            // Nothing else need happen before the next step can.
          }
        } catch (Refusal refusal) {
          end(entry(id), QueryState.FAILED, refusal.getMessage());
        }
      }
    }
  }

  /** Returns whether it should be called again at once. */
  private boolean advance(RefreshEntry refresh) {
    RefreshEntry.Work work = refresh.work().orElse(null);
    if (work == null) {
      results.checkPermitted(refresh.caller(), refresh.dataset());
      workingState.put(results.begin(refresh));
      return true;
    } else if (work.isRunning()) {
      long query = refresh.queries().getLast();
      if (queryScheduler.find(query).isEmpty()) {
        Optional<QueryOutcome> outcome = state.find(QueryOutcome.class, query);
        end(
            refresh,
            outcome.map(QueryOutcome::state).orElse(QueryState.FAILED),
            outcome.map(QueryOutcome::reason).orElse("its query was deleted"));
      }
      return false;
    } else if (work.waiting().isEmpty()) {
      end(refresh.withSkipped(List.of(), results.commit(refresh)), QueryState.COMPLETE, "");
      return false;
    }
    return beginNext(refresh, work);
  }

  private boolean beginNext(RefreshEntry refresh, RefreshEntry.Work work) {
    long version = work.waiting().getFirst();
    List<String> outputs =
        RefreshResults.outputsOf(work.snapshot().getFirst(), version).stream()
            .map(StoredRelation::name)
            .toList();
    String names = String.join(", ", outputs);
    RecipeEntry recipe =
        state
            .find(RecipeEntry.class, version)
            .orElseThrow(() ->
                Refusal.failed(
                    "%s in data set %s was changed or dropped meanwhile"
                        .formatted(names, refresh.dataset())));
    RefreshEntry passedOver =
        refresh.with(
            new RefreshEntry.Work(
                work.snapshot(), work.waiting().stream().skip(1).toList(), false, work.results()));
    if (!hasNewInputs(recipe.recipe(), work)) {
      workingState.put(passedOver);
      return true;
    }
    CompletableFuture<CompiledQuery> compiled =
        compiling.computeIfAbsent(
            refresh.id(),
            _ ->
                context
                    .planningPool()
                    .submit(
                        refresh.caller().analyst(),
                        () ->
                            queryScheduler.compile(recipe.recipe().requestIn(refresh.dataset()))));
    if (!compiled.isDone()) {
      return false;
    }
    compiling.keySet().remove(refresh.id());
    try {
      if (compiled.isCompletedExceptionally()) {
        throw Refusal.of(compiled.exceptionNow());
      }
      submit(refresh, work, recipe, outputs, compiled.resultNow());
    } catch (Refusal refusal) {
      workingState.put(
          passedOver.withSkipped(
              outputs, List.of(names + " was not refreshed: " + refusal.getMessage())));
    }
    return true;
  }

  /** If not, it is stale only because an input was dropped, or is stale in another data set. */
  private static boolean hasNewInputs(Recipe recipe, RefreshEntry.Work work) {
    return !recipe.pastChanges().isEmpty()
        || recipe.inputs().stream()
            .anyMatch(input ->
                inSnapshot(work, input.dataset())
                    .flatMap(dataset -> dataset.find(input.relation()))
                    .filter(now -> now.version() != input.version())
                    .isPresent());
  }

  private void submit(
      RefreshEntry refresh,
      RefreshEntry.Work work,
      RecipeEntry recipe,
      List<String> outputs,
      CompiledQuery compiled) {
    QueryRequest request = recipe.recipe().requestIn(refresh.dataset());
    RecordedSnapshots bound =
        RecordedSnapshots.bind(
            compiled,
            request,
            name -> inSnapshot(work, name).orElseGet(() -> datasets.named(name)),
            state);
    List<Recipe.Input> read = bound.binding().read();
    List<String> notes = new ArrayList<>(results.checkReading(refresh, recipe.recipe(), read));
    notes.addAll(bound.notes());
    QueryLimitPolicy.check(refresh.caller(), request, bound.binding().tables(), state);
    long query = workingState.issueQuery();
    workingState.put(
        refresh
            .withQuery(query)
            .with(new RefreshEntry.Work(work.snapshot(), work.waiting(), true, work.results())));
    queryScheduler.add(
        new SubmissionEntry(
            query,
            refresh.caller(),
            request,
            workingState.millis(),
            context.wallClock().millis(),
            withFormer(bound.binding().tables(), recipe, work.snapshot().getFirst()),
            compiled.outputs().stream()
                .filter(output -> outputs.contains(output.relation()))
                .toList(),
            new SaveTarget(Optional.empty(), Map.of(), read, true, Optional.of(recipe.baseline())),
            notes,
            read),
        compiled);
  }

  /** What has been lost is left out, and so is derived again. */
  private Map<String, List<Long>> withFormer(
      Map<String, List<Long>> inputs, RecipeEntry recipe, DatasetEntry dataset) {
    StoredInputs all = new StoredInputs(inputs, state);
    recipe
        .baseline()
        .relations()
        .forEach((identity, name) ->
            dataset
                .findAmongAll(name)
                .filter(former -> former.created() == recipe.recipe().version())
                .filter(datasets::isAvailable)
                .ifPresent(former -> all.add(StoredNames.former(identity), former)));
    return all.ids();
  }

  private static Optional<DatasetEntry> inSnapshot(RefreshEntry.Work work, String name) {
    return work.snapshot().stream().filter(dataset -> dataset.name().equals(name)).findAny();
  }

  private void end(RefreshEntry refresh, QueryState ending, String reason) {
    workingState.put(refresh.ended(ending, reason, workingState.millis()));
    unfinished.remove(refresh.id());
    compiling.keySet().remove(refresh.id());
  }

  private RefreshEntry entry(long id) {
    return state
        .find(RefreshEntry.class, id)
        .orElseThrow(() -> Refusal.notFound("unknown refresh " + id + "; it may have expired"));
  }
}
