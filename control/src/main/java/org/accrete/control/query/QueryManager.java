package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.accrete.compiler.planner.ClusteringPlanner;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.control.api.Caller;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.QueryInputs;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Timeline;
import org.accrete.control.data.CatalogueGc;
import org.accrete.control.data.ClusteringQueries;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.data.RefreshResults;
import org.accrete.control.data.SavedRelations;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.membership.MembershipManager;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.Page;
import org.accrete.control.pass.PassManager;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SaveTarget;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.IoDirective;
import org.accrete.runtime.port.StageDecisions;

/** What clients and the engine may ask of the leader about queries. */
public final class QueryManager implements ClusteringQueries {
  private static final long RECOUNT_MILLIS = 500;

  /** A count visits every recent request and its query, so the more they are, the rarer it is. */
  private static final int RECEIPTS_PER_MILLI = 2;

  private static final long LONGEST_RECOUNT_MILLIS = 1_500;

  private static final long LONGEST_WAIT_MILLIS = 60_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;
  private final SplitZeros splitZeros;
  private final SavedRelations saves;
  private final HistoryRecorder historyRecorder;
  private final StageLifecycle stages;
  private final QueryScheduler queryScheduler;
  private final LostTableHandler lostTables;
  private final CopyPolicy copyPolicy;
  private final PartRebuilder rebuilder;
  private final TaskedStages taskedStages;
  private final SnapshotManager snapshots;
  private final StatusReporter statusReporter;
  private final SubmissionBudget budget;
  private final SubmissionIntake intake;
  private final RefreshManager refreshes;
  private final RecipeLookups recipeLookups;
  private final ArchiveWriter archiveWriter;
  private long recountAtMillis;

  public QueryManager(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      DatasetManager datasets,
      PassManager passes,
      Supplier<Set<NodeId>> silentMembers) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
    splitZeros = new SplitZeros(workingState.state(), datasets);
    archiveWriter = new ArchiveWriter(context, workingState, replicaTracker);
    recipeLookups = new RecipeLookups(workingState, context.scheduler());
    historyRecorder = new HistoryRecorder(context, workingState, rebalancer);
    budget = new SubmissionBudget(workingState);
    copyPolicy = new CopyPolicy(context, workingState, replicaTracker);
    stages = new StageLifecycle(workingState, historyRecorder, budget, copyPolicy);
    saves = new SavedRelations(workingState, datasets);
    RefreshResults results = new RefreshResults(workingState, datasets);
    QueryFinisher finisher =
        new QueryFinisher(workingState, saves, results, stages, historyRecorder);

    queryScheduler =
        new QueryScheduler(
            context,
            workingState,
            replicaTracker,
            rebalancer,
            stages,
            historyRecorder,
            finisher,
            budget,
            silentMembers);
    intake = new SubmissionIntake(context, workingState, budget, queryScheduler);
    lostTables = new LostTableHandler(workingState, replicaTracker, stages, historyRecorder);
    rebuilder = new PartRebuilder(workingState, replicaTracker, historyRecorder, queryScheduler);
    taskedStages = new TaskedStages(state, passes, stages, queryScheduler);
    snapshots = new SnapshotManager(workingState, replicaTracker, stages, queryScheduler);
    statusReporter = new StatusReporter(workingState, queryScheduler, historyRecorder, lostTables);
    refreshes =
        new RefreshManager(
            context, workingState, datasets, results, queryScheduler, statusReporter, budget);
  }

  public RefreshManager refreshes() {
    return refreshes;
  }

  public void step() {
    taskedStages.step();
    lostTables.step(queryScheduler.all());
    queryScheduler.step();
    recipeLookups.step();
    refreshes.step();
    copyPolicy.step();
    rebuilder.step();
  }

  /** Has an ended query moved out of the catalogue, into a file. */
  public void archive(QueryOutcome outcome) {
    archiveWriter.offer(outcome);
  }

  /** Now and then counts what queries hold, and takes any excess from those who hold most. */
  public void enforceBudget(CatalogueGc catalogueGc) {
    archiveWriter.step(catalogueGc);
    if (workingState.millis() >= recountAtMillis) {
      recountAtMillis =
          workingState.millis()
              + Math.clamp(
                  state.count(RequestReceipt.class) / RECEIPTS_PER_MILLI,
                  RECOUNT_MILLIS,
                  LONGEST_RECOUNT_MILLIS);
      budget.countPrograms(queryScheduler.all());
      budget.countKept(catalogueGc.retention()::isExpendable);
      budget.reclaim((analyst, bytes) -> catalogueGc.freeResults(analyst, bytes, budget::bytesOf));
      budget
          .toFail(queryScheduler.all())
          .ifPresent(run -> queryScheduler.stop(run, QueryState.FAILED, budget.whyFailed(run)));
    }
  }

  /** Whether the budget could shrink to this without deleting an answer or failing a query. */
  public boolean fitIn(long capacityBytes) {
    budget.countPrograms(queryScheduler.all());
    return budget.fitsIn(capacityBytes);
  }

  /** Whether a stage is about to be started. */
  public boolean arePlanning() {
    return queryScheduler.arePlanning();
  }

  /** Tells each query that has begun about a fault. */
  public void recordRecovery(String cause, long atMillis) {
    for (ActiveQuery run : queryScheduler.all()) {
      if (state.find(RunningStage.class, run.id()).isPresent()
          || !state.get(QueryHistoryEntry.class, run.id()).stages().isEmpty()) {
        historyRecorder.recordRecovery(run, cause, atMillis);
      }
    }
  }

  /**
   * Refuses new work of an analyst whose requests take their whole share of the coordinators'
   * memory.
   */
  public void checkRoom(Caller caller) {
    datasets.budget().checkLogMayGrow();
    budget.checkRoom(caller.analyst(), 0);
  }

  public DeferredReply submit(Caller caller, QueryRequest request, IfMatch ifMatch) {
    datasets.budget().checkLogMayGrow();
    long atMillis = workingState.millis();
    String name = RequestReceipt.name("submit", caller, request.requestId());
    return intake.submit(
        caller,
        request,
        compiled ->
            splitZeros
                .guard(request, compiled, name)
                .map(guarded -> submit(caller, guarded, ifMatch)),
        compiled -> {
          long query = accept(caller, request, ifMatch, compiled, atMillis);
          workingState.put(new RequestReceipt(name, query, atMillis));
          return status(query);
        });
  }

  @Override
  public long startClustering(Caller owner, String title, Job job) {
    Map<String, List<Long>> stored = new TreeMap<>();
    stored.put(StoredNames.toCluster(job.relation()), job.tables());
    stored.put(StoredNames.rest(job.relation()), job.rest());
    if (!job.removed().isEmpty()) {
      stored.put(StoredNames.removed(state.sourceOf(job.tables().getFirst())), job.removed());
    }
    int key = job.key().orElse(ClusteringPlanner.DEFAULT_KEY);
    QueryRequest request = QueryRequest.clustering(title, Map.of(job.relation(), key));
    return add(
        owner,
        request,
        queryScheduler.compile(request),
        new CompiledQuery.Binding(stored, List.of(), List.of()),
        SaveTarget.NONE,
        List.of(),
        workingState.millis());
  }

  @Override
  public void stopClustering(long query) {
    queryScheduler
        .find(query)
        .ifPresent(run -> queryScheduler.stop(run, QueryState.CANCELLED, "it was given up"));
  }

  public DeferredReply explain(Caller caller, QueryRequest request) {
    return intake.explain(
        caller,
        request,
        () -> request,
        compiled ->
            queryScheduler.planningContext(
                compiled, inputsToExplain(request, compiled), SealedWork.none(0)));
  }

  public DeferredReply explainRefresh(Caller caller, String dataset, long version) {
    RecipeEntry recipe = state.get(RecipeEntry.class, saves.recipe(version).version());
    if (recipe.recipe().request().program().isEmpty()) {
      throw Refusal.failed("an earlier release stored it without its program");
    }
    return refreshes.explain(caller, recipe, datasets.named(dataset), intake);
  }

  public DeferredReply await(long query, long timeoutNanos) {
    DeferredReply ended =
        () ->
            queryScheduler.find(query).isPresent() ? Optional.empty() : Optional.of(status(query));
    long millis = Math.min(LONGEST_WAIT_MILLIS, timeoutNanos / 1_000_000);
    return ended.within(workingState, millis, () -> status(query));
  }

  public LeaderReply list(long after, long mostBytes) {
    Page<QueryReport> page =
        Page.of(
            state.all(SubmissionEntry.class).stream()
                .filter(query -> query.query() > after)
                .map(query -> statusReporter.of(query, false)),
            mostBytes);
    return new LeaderReply.Queries(page.items(), page.nextBytes());
  }

  /** Ends the work that reads a data set's former tables, which nobody will bring back. */
  public void giveUpTables(String dataset, Set<Long> tables) {
    String reason = "data set " + dataset + " changed after the end of the recovered log";
    refreshes.requeueAll(reason);
    for (ActiveQuery run : List.copyOf(queryScheduler.all())) {
      if (!Collections.disjoint(run.submission.storedTables(), tables)) {
        queryScheduler.stop(run, QueryState.FAILED, reason + "; run the query again");
      }
    }
  }

  public LeaderReply cancel(Caller caller, long query) {
    caller.mustOwn(submission(query).caller().analyst(), "query " + query);
    queryScheduler
        .find(query)
        .ifPresent(run ->
            queryScheduler.stop(run, QueryState.CANCELLED, "cancelled by " + caller.analyst()));
    return status(query);
  }

  /** The query's ending, if the caller may delete it and it is not deleted yet. */
  public Optional<QueryOutcome> toForget(Caller caller, long query) {
    state
        .find(SubmissionEntry.class, query)
        .ifPresent(found -> caller.mustOwn(found.caller().analyst(), "query " + query));
    if (queryScheduler.find(query).isPresent()) {
      throw Refusal.failed("query " + query + " has not ended; cancel it first");
    }
    return state.find(QueryOutcome.class, query);
  }

  public LeaderReply request(long query) {
    return new LeaderReply.Submitted(
        SharedPrograms.requestOf(submission(query), state).withoutFacts(),
        new QueryInputs(submission(query).inputs(), submission(query).unbound()));
  }

  public LeaderReply profile(long query) {
    return new LeaderReply.RuleCosts(
        SharedPrograms.profileOf(statusReporter.history(submission(query).query()), state));
  }

  public LeaderReply phases(long query) {
    SubmissionEntry submission = submission(query);
    double ageSeconds =
        statusReporter.history(query).secondsBetween(submission.atMillis(), workingState.millis());
    return new LeaderReply.Phases(QueryPhases.of(statusReporter.of(submission, true), ageSeconds));
  }

  public LeaderReply timeline(long query) {
    Optional<Timeline> live =
        queryScheduler.find(submission(query).query()).map(historyRecorder::timeline);
    return new LeaderReply.Samples(live.orElseGet(() -> historyRecorder.savedTimeline(query)));
  }

  public DeferredReply snapshot(Caller caller, long query) {
    return snapshots.take(
        caller,
        submission(query),
        () -> queryScheduler.find(query).flatMap(lostTables::stallReason));
  }

  public LeaderReply snapshot(long query, long sequence) {
    return snapshots.earlier(submission(query), sequence);
  }

  public LeaderReply result(long query) {
    return snapshots.result(submission(query));
  }

  /** The engine's decisions, for the control thread. */
  public StageDecisions decisions(MembershipManager membership) {
    return new StageDecisionHandler(stages, rebuilder, queryScheduler, snapshots, membership);
  }

  private long accept(
      Caller caller, QueryRequest request, IfMatch ifMatch, CompiledQuery compiled, long atMillis) {

    RecordedSnapshots snapshots = RecordedSnapshots.bind(compiled, request, datasets::named, state);
    CompiledQuery.Binding binding = snapshots.binding();
    Map<String, List<Long>> stored = binding.tables();
    List<String> notes = new ArrayList<>(saves.checkReading(binding.read()));
    notes.addAll(snapshots.notes());
    SaveTarget target = saves.prepare(caller, request, binding.read(), compiled.outputs(), ifMatch);
    datasets.budget().checkRoomForAnswer(caller);
    budget.checkRoomForAnswer(caller.analyst());
    datasets.budget().checkRoomInLog(request.bytes());
    QueryLimitPolicy.check(caller, request, stored, state);
    return add(caller, request, compiled, binding, target, notes, atMillis);
  }

  private long add(
      Caller caller,
      QueryRequest request,
      CompiledQuery compiled,
      CompiledQuery.Binding binding,
      SaveTarget target,
      List<String> notes,
      long atMillis) {
    long query =
        request.clusterKeys().isEmpty() ? workingState.issueQuery() : -workingState.issueTables(1);
    queryScheduler.add(
        new SubmissionEntry(
            query,
            caller,
            request,
            atMillis,
            context.wallClock().millis(),
            binding.tables(),
            compiled.outputs(),
            target,
            notes,
            binding.read(),
            binding.unbound()),
        compiled);
    return query;
  }

  /** A program can be explained before the facts that it will be given are known. */
  private Map<String, List<Long>> inputsToExplain(QueryRequest request, CompiledQuery compiled) {
    var dataset = request.dataset().map(datasets::named);
    Map<String, List<RowBlock>> given = new TreeMap<>(compiled.supplied());
    compiled.program().inputs().stream()
        .filter(input -> input.inputs().stream().noneMatch(IoDirective::namesDataset))
        .filter(input -> dataset.flatMap(found -> found.find(input.name())).isEmpty())
        .forEach(input -> given.putIfAbsent(input.name(), List.of()));
    return RecordedSnapshots.bind(
            new CompiledQuery(compiled.program(), given, compiled.links()),
            request,
            datasets::named,
            state)
        .binding()
        .tables();
  }

  public LeaderReply status(long query) {
    return new LeaderReply.Queries(List.of(statusReporter.of(submission(query), true)));
  }

  /** For a copy of the query's submission. Any other refusal would say that it had not acted. */
  public LeaderReply submittedBefore(long query) {
    if (state.find(SubmissionEntry.class, query).isEmpty()) {
      throw Refusal.gone(
          "this request has already run as query " + query + ", which has since been deleted");
    }
    return status(query);
  }

  private SubmissionEntry submission(long query) {
    return state
        .find(SubmissionEntry.class, query)
        .orElseThrow(() ->
            Refusal.notFound("unknown query " + query + "; it may have expired, see queries"));
  }
}
