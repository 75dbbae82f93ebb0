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
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.Saving;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.RefreshReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.data.RefreshResults;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Baseline;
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
 * Runs the recipes of a data set's stale relations again, inputs first, each as an ordinary query.
 * All of its progress is in the catalogue, so a new leader carries on. The refreshes of one data
 * set take turns. {@link RefreshResults} makes each atomic.
 */
public final class RefreshManager {
  private static final int MOST_UNFINISHED_EACH = 16;
  private static final long LONGEST_WAIT_MILLIS = 60_000;

  /** However short the room is, a client has so long to read how its refresh ended. */
  private static final long REPORT_MILLIS = 60_000;

  private record Compilation(RecipeRun run, CompletableFuture<CompiledQuery> compiled) {}

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;
  private final RefreshResults results;
  private final QueryScheduler queryScheduler;
  private final StatusReporter statusReporter;
  private final SubmissionBudget budget;
  private final Set<Long> unfinished = new TreeSet<>();

  /** By refresh, the program of its first waiting recipe. */
  private final Map<Long, Compilation> compiling = new HashMap<>();

  RefreshManager(
      LeaderContext context,
      WorkingState workingState,
      DatasetManager datasets,
      RefreshResults results,
      QueryScheduler queryScheduler,
      StatusReporter statusReporter,
      SubmissionBudget budget) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
    this.results = results;
    this.queryScheduler = queryScheduler;
    this.statusReporter = statusReporter;
    this.budget = budget;
    state.all(RefreshEntry.class).stream()
        .filter(refresh -> !refresh.state().ended())
        .forEach(refresh -> unfinished.add(refresh.id()));
  }

  public LeaderReply begin(Caller caller, String requestId, String dataset) {
    results.checkPermitted(caller, dataset);
    if (unfinishedOf(caller.analyst()).count() >= MOST_UNFINISHED_EACH) {
      throw Refusal.unavailable(
          MOST_UNFINISHED_EACH + " of your refreshes are unfinished; try again later");
    }
    makeRoom(caller.analyst());
    long id = workingState.issueTables(1);
    workingState.put(RefreshEntry.queued(id, caller, dataset));
    workingState.put(
        new RequestReceipt(
            RequestReceipt.name("refresh", caller, requestId), id, workingState.millis()));
    unfinished.add(id);
    workingState.attempts().onUndo(() -> unfinished.remove(id));
    return status(id);
  }

  private void makeRoom(String analyst) {
    if (budget.hasRoomForRefresh(analyst)) {
      return;
    }
    for (RefreshEntry old : state.all(RefreshEntry.class)) {
      if (old.caller().analyst().equals(analyst)
          && old.state().ended()
          && workingState.millis() - old.endedAtMillis() > REPORT_MILLIS) {
        workingState.remove(old);
      }
    }
    if (!budget.hasRoomForRefresh(analyst)) {
      throw Refusal.unavailable(
          "the reports of your last refreshes take their share of the coordinators' memory; try"
              + " again in a minute");
    }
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

  /** Says how this recipe of the data set would be run again now. */
  DeferredReply explain(
      Caller caller, RecipeEntry recipe, DatasetEntry dataset, SubmissionIntake intake) {
    results.checkRenewable(dataset, recipe.recipe());
    RecipeRun run = new RecipeRun(recipe, List.of(dataset), state);
    return intake.explain(
        caller,
        recipe.recipe().request(),
        run::link,
        compiled -> {
          RecipeRun.Bound bound = run.bind(compiled, datasets, state);
          Saving saving =
              new Saving(
                  outputsOf(dataset, recipe.recipe().version()),
                  Optional.of(bound.baseline().inputs()));
          return queryScheduler
              .planningContext(compiled, bound.tables(), SealedWork.none(0))
              .with(Optional.of(saving));
        });
  }

  void step() {
    Set<String> busy = new HashSet<>();
    for (long id : List.copyOf(unfinished)) {
      if (busy.add(entry(id).dataset())) {
        workingState
            .attempts()
            .run(() -> advance(id), reason -> end(entry(id), QueryState.FAILED, reason));
      }
    }
  }

  /** Has every unfinished refresh read its data sets anew. */
  void requeueAll(String reason) {
    unfinished.forEach(id -> requeue(entry(id), reason));
  }

  private void requeue(RefreshEntry refresh, String reason) {
    stopQuery(refresh, reason);
    compiling.remove(refresh.id());
    workingState.put(RefreshEntry.queued(refresh.id(), refresh.caller(), refresh.dataset()));
  }

  private void advance(long id) {
    while (advance(entry(id))) {
      // Nothing else need happen before the next step can.
    }
  }

  /** Returns whether it should be called again at once. */
  private boolean advance(RefreshEntry refresh) {
    RefreshEntry.Work work = refresh.work().orElse(null);
    if (work == null) {
      return takeSnapshot(refresh);
    } else if (work.lacksStaleness()) {
      requeue(refresh, "its refresh begins again after an upgrade");
      return true;
    } else if (work.isRunning()) {
      return followQuery(refresh, work);
    } else if (work.waiting().isEmpty()) {
      end(refresh.withSkipped(List.of(), results.commit(refresh)), QueryState.COMPLETE, "");
      return false;
    }
    return beginNext(refresh, work);
  }

  /**
   * A query that completes moves its refresh on by itself. One that continues from former rows can
   * need more memory or time than a fresh run, so only a fresh run's failure is final.
   */
  private boolean followQuery(RefreshEntry refresh, RefreshEntry.Work work) {
    long query = refresh.queries().getLast();
    if (queryScheduler.find(query).isPresent()) {
      return false;
    }
    Optional<QueryOutcome> outcome = state.find(QueryOutcome.class, query);
    QueryState ending = outcome.map(QueryOutcome::state).orElse(QueryState.FAILED);
    if (outcome.isPresent() && ending == QueryState.FAILED && !work.startsAfresh()) {
      workingState.put(refresh.with(work.again()));
      return true;
    }
    end(refresh, ending, outcome.map(QueryOutcome::reason).orElse("its query was deleted"));
    return false;
  }

  private boolean beginNext(RefreshEntry refresh, RefreshEntry.Work work) {
    long version = work.waiting().getFirst();
    List<String> outputs = outputsOf(work.snapshot().getFirst(), version);
    String names = String.join(", ", outputs);
    RecipeEntry recipe =
        state
            .find(RecipeEntry.class, version)
            .map(found -> work.startsAfresh() ? new RecipeEntry(found.recipe()) : found)
            .orElseThrow(() ->
                Refusal.failed(
                    "%s in data set %s was changed or dropped meanwhile"
                        .formatted(names, refresh.dataset())));
    try {
      results.checkRenewable(work.snapshot().getFirst(), recipe.recipe());
      Compilation next =
          compiling.computeIfAbsent(
              refresh.id(),
              _ -> compile(refresh.caller(), new RecipeRun(recipe, work.snapshot(), state)));
      if (!next.compiled().isDone()) {
        return false;
      } else if (next.compiled().isCompletedExceptionally()) {
        throw Refusal.of(next.compiled().exceptionNow());
      }
      submit(refresh, next.run(), outputs, next.compiled().resultNow());
    } catch (Refusal refusal) {
      workingState.put(
          refresh
              .with(work.next(work.snapshot(), work.results()))
              .withSkipped(
                  outputs, List.of(names + " was not refreshed: " + refusal.getMessage())));
    }
    compiling.remove(refresh.id());
    return true;
  }

  /** A snapshot can be large, so while its owner is short of room their refreshes take turns. */
  private boolean takeSnapshot(RefreshEntry queued) {
    String analyst = queued.caller().analyst();
    if (!budget.hasRoom(analyst, 0)
        && unfinishedOf(analyst).anyMatch(other -> other.work().isPresent())) {
      return false;
    }
    results.checkPermitted(queued.caller(), queued.dataset());
    workingState.put(results.begin(queued));
    return true;
  }

  private Compilation compile(Caller caller, RecipeRun run) {
    return new Compilation(
        run,
        context.planningPool().submit(caller.analyst(), () -> queryScheduler.compile(run.link())));
  }

  private void submit(
      RefreshEntry refresh, RecipeRun run, List<String> outputs, CompiledQuery compiled) {
    RecipeRun.Bound bound = run.bind(compiled, datasets, state);
    CompiledQuery.Binding binding = bound.inputs().binding();
    List<String> notes =
        new ArrayList<>(
            results.checkReading(refresh, run.recipe(), binding.read(), bound.lookups()));
    notes.addAll(bound.inputs().notes());
    QueryLimitPolicy.checkSaved(refresh.caller(), bound.request(), binding.tables(), state);
    long query = workingState.issueQuery();
    boolean afresh = bound.baseline().equals(Baseline.NONE);
    workingState.put(refresh.withQuery(query).with(refresh.work().orElseThrow().running(afresh)));
    queryScheduler.add(
        new SubmissionEntry(
            query,
            refresh.caller(),
            bound.request(),
            workingState.millis(),
            context.wallClock().millis(),
            bound.tables(),
            compiled.outputs().stream()
                .filter(output -> outputs.contains(output.relation()))
                .toList(),
            new SaveTarget(
                Optional.empty(), Map.of(), binding.read(), true, Optional.of(bound.baseline())),
            notes,
            binding.read(),
            binding.unbound()),
        compiled);
  }

  private static List<String> outputsOf(DatasetEntry dataset, long recipe) {
    return RefreshResults.outputsOf(dataset, recipe).stream().map(StoredRelation::name).toList();
  }

  private void stopQuery(RefreshEntry refresh, String reason) {
    refresh.queries().stream()
        .flatMap(query -> queryScheduler.find(query).stream())
        .forEach(run -> queryScheduler.stop(run, QueryState.CANCELLED, reason));
  }

  private void end(RefreshEntry refresh, QueryState ending, String reason) {
    workingState.put(refresh.ended(ending, reason, workingState.millis()));
    unfinished.remove(refresh.id());
    workingState.attempts().onUndo(() -> unfinished.add(refresh.id()));
    compiling.keySet().remove(refresh.id());
  }

  private Stream<RefreshEntry> unfinishedOf(String analyst) {
    return unfinished.stream()
        .map(this::entry)
        .filter(each -> each.caller().analyst().equals(analyst));
  }

  private RefreshEntry entry(long id) {
    return state
        .find(RefreshEntry.class, id)
        .orElseThrow(() -> Refusal.notFound("unknown refresh " + id + "; it may have expired"));
  }
}
