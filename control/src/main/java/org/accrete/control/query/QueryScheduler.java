package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.compiler.ProgramCache;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.LastCopies;
import org.accrete.control.data.StoredInputs;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.core.query.QueryState;
import org.accrete.runtime.port.StageProgress;

/**
 * Takes unfinished queries from stage to stage.
 *
 * <p>A query has at most one stage. Whenever it has none, the planner is asked what to do given the
 * tables that exist, so a lost table is simply planned again. A query is complete only when the
 * planner says so and two live hosts have every part of its answer.
 */
final class QueryScheduler {
  static final String FORMING = "the cluster is still forming";

  private static final int LONGEST_TITLE = 400;
  private static final int CATALOGUE_PER_PROGRAM_CACHE = 16;

  /** A plan that has taken longer is not worth holding a commit for. */
  private static final long PROMPT_PLAN_MILLIS = 100;

  private final LeaderContext context;
  private final SubmissionBudget budget;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final LastCopies lastCopies;
  private final Rebalancer rebalancer;
  private final StageLifecycle stages;
  private final HistoryRecorder historyRecorder;
  private final QueryFinisher finisher;
  private final NavigableMap<Long, ActiveQuery> runs = new TreeMap<>();
  private final SpaceManager space;
  private final HeavyStages heavyStages;
  private final SmallQueries smallQueries;
  private final ProgramCache programs;

  QueryScheduler(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      StageLifecycle stages,
      HistoryRecorder historyRecorder,
      QueryFinisher finisher,
      SubmissionBudget budget,
      Supplier<Set<NodeId>> silentMembers) {
    this.budget = budget;
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    lastCopies = new LastCopies(workingState, replicaTracker);
    this.rebalancer = rebalancer;
    this.stages = stages;
    this.historyRecorder = historyRecorder;
    this.finisher = finisher;
    programs =
        new ProgramCache(
            ClusterView.catalogueBytes(context.self().memoryBytes()) / CATALOGUE_PER_PROGRAM_CACHE);
    space =
        new SpaceManager(context, workingState, replicaTracker, rebalancer, stages, runs.values());
    heavyStages = new HeavyStages(context, workingState, stages, runs.values());
    smallQueries =
        new SmallQueries(
            context,
            workingState,
            replicaTracker,
            rebalancer,
            space,
            stages,
            finisher,
            silentMembers,
            run ->
                planningContext(
                    run.compiled.resultNow(), run.submission.stored(), SealedWork.none(run.id())));
    for (SealedWork work : state.all(SealedWork.class)) {
      SubmissionEntry submission = state.get(SubmissionEntry.class, work.query());
      ActiveQuery run =
          new ActiveQuery(
              submission,
              context
                  .planningPool()
                  .submit(submission.caller().analyst(), () -> compile(submission.request())));
      Optional<RunningStage> stage = state.find(RunningStage.class, run.id());
      run.admitted = stage.isPresent();
      run.heavy = stage.filter(RunningStage::heavy).isPresent();
      stage.ifPresent(run.review::inherit);
      run.space.pins.inherit(work);
      run.stageBytes = stage.map(state::bytesOf).orElse(0L);
      runs.put(run.id(), run);
      smallQueries.consider(run);
    }
  }

  /** Safe for any thread. */
  CompiledQuery compile(QueryRequest request) {
    return CompiledQuery.of(request, programs);
  }

  Optional<ActiveQuery> find(long query) {
    return Optional.ofNullable(runs.get(query));
  }

  Collection<ActiveQuery> all() {
    return runs.values();
  }

  void add(SubmissionEntry submission, CompiledQuery compiled) {
    long query = submission.query();
    workingState.logAfterCommit(
        "query " + query + " of " + submission.caller().analyst() + " was submitted");
    workingState.put(submission);
    workingState.put(SealedWork.none(query));
    workingState.put(QueryHistoryEntry.empty(query));
    workingState.put(SnapshotWatermark.nothing(query));
    ActiveQuery run = new ActiveQuery(submission, CompletableFuture.completedFuture(compiled));
    run.measureProgram();
    runs.put(query, run);
    workingState
        .attempts()
        .onUndo(() -> {
          runs.remove(query);
          smallQueries.release(run);
        });
    smallQueries.consider(run);
  }

  void stop(ActiveQuery run, QueryState ending, String reason) {
    Runnable usual = () -> finisher.stop(run, ending, reason);
    if (workingState.attempts().isUnderWay()) {
      usual.run();
    } else {
      // The defect that failed the query may lie in its history, and recur as that is written.
      workingState.attempts().run(usual, _ -> finisher.stopWithoutHistory(run, ending, reason));
    }
    run.compiled.cancel(false);
    smallQueries.release(run);
    remove(run);
  }

  private void remove(ActiveQuery run) {
    runs.remove(run.id());
    workingState.attempts().onUndo(() -> runs.put(run.id(), run));
  }

  /** Whether the planner is about to answer, so that its stage could share a commit. */
  boolean arePlanning() {
    return runs.values().stream()
        .anyMatch(r ->
            r.pendingPlan != null
                && !r.pendingPlan.next().isDone()
                && workingState.millis() - r.pendingPlan.askedAtMillis() < PROMPT_PLAN_MILLIS);
  }

  /** Refuses unless the coordinators and the disks have room for the analyst's next snapshot. */
  void checkRoomForSnapshot(String analyst, long query) {
    budget.checkRoom(analyst, 0);
    space.checkRoomForSnapshot(analyst, query);
  }

  /** As {@link SpaceManager#mayRecover}. */
  boolean mayRecover(ActiveQuery run, RunningStage stage, String reason) {
    return space.mayRecover(run, stage, reason);
  }

  void step() {
    space.step().ifPresent(verdict -> stop(verdict.run(), QueryState.FAILED, verdict.reason()));
    runs.values().forEach(run -> run.suspended = heavyStages.isSuspended(run));
    smallQueries.step(this::attempt).forEach(this::remove);
    List<ActiveQuery> queue = new ArrayList<>();
    for (ActiveQuery run : List.copyOf(runs.values())) {
      attempt(run, () -> step(run, queue));
    }
    admitQueued(queue);
  }

  /** Takes a step of a query, which fails alone if that throws. */
  void attempt(ActiveQuery run, Runnable step) {
    workingState.attempts().run(step, reason -> stop(run, QueryState.FAILED, reason));
  }

  private void step(ActiveQuery run, List<ActiveQuery> queue) {
    run.measureProgram();
    Optional<RunningStage> stage = state.find(RunningStage.class, run.id());
    long limitMillis = QueryLimitPolicy.timeLimitMillis(run.submission, state.policy());
    if (workingState.millis() - run.submission.atMillis() > limitMillis) {
      stop(
          run,
          QueryState.FAILED,
          "the time limit of "
              + limitMillis / 1e3
              + " s passed"
              + run.adviceOnTimeLimit(stage.map(RunningStage::plan)));
    } else if (stage.isPresent()) {
      historyRecorder.observe(run, stage.get());
      if (!heavyStages.waitsIfHeavy(run, stage.get()) && !replanIfSkewed(run, stage.get())) {
        replanIfMisestimated(run, stage.get());
      } else if (run.suspended) {
        queue.add(run);
      }
    } else if (!smallQueries.handles(run)) {
      if (run.admitted) {
        advance(run);
      } else {
        queue.add(run);
      }
    }
  }

  /** What the planner needs to know about a query with these inputs and tables of its own. */
  PlanningContext planningContext(
      CompiledQuery compiled, Map<String, List<Long>> inputs, SealedWork work) {
    Map<String, List<Table>> stored = StoredInputs.tables(inputs, state);
    Map<String, Table> sealed = new TreeMap<>();
    state
        .all(CachedIndex.class)
        .forEach(cachedIndex -> sealed.put(cachedIndex.name(), state.table(cachedIndex.table())));
    work.cached().forEach((name, table) -> sealed.put(name, state.table(table)));
    work.tables().forEach((name, table) -> sealed.put(name, state.table(table)));
    long memoryBytes =
        state.all(Member.class).stream()
            .filter(Member::live)
            .mapToLong(member -> member.identity().memoryBytes())
            .sum();
    return new PlanningContext(
        rebalancer.partitions(),
        state.view().live().size(),
        stored,
        compiled.supplied(),
        sealed,
        work.errors(),
        work.hubs(),
        work.observedRows(),
        work.mostDerivedRows(),
        context
            .thresholds()
            .withPartitionBytes(memoryBytes / Math.max(1, rebalancer.partitions())));
  }

  private boolean replanIfSkewed(ActiveQuery run, RunningStage stage) {
    Optional<StageProgress> progress = context.progress().apply(stage.id());
    if (progress.isEmpty() || progress.get().hubs().isEmpty()) {
      return false;
    }
    SealedWork work = state.get(SealedWork.class, run.id());
    int workers = state.view().live().stream().mapToInt(each -> each.identity().workers()).sum();
    long ageMillis = workingState.millis() - stage.startedAtMillis();
    List<Hub> hubs =
        new SkewPolicy(progress.get(), workers, ageMillis, stages.isShownToItsOwner(stage))
            .worthSlicing(work.hubs(), context.thresholds());
    if (!hubs.isEmpty()) {
      workingState.put(work.withHubs(hubs));
      stages.abandon(run, "it met a hub in " + hubs.getFirst().relation());
    }
    return !hubs.isEmpty();
  }

  /** Whatever the stage's age or faults, or a crash could leave it in the slower order for good. */
  private void replanIfMisestimated(ActiveQuery run, RunningStage stage) {
    Optional<StageProgress> progress = context.progress().apply(stage.id());
    if (progress.isEmpty() || run.compiled.state() != Future.State.SUCCESS) {
      return;
    }
    SealedWork work = state.get(SealedWork.class, run.id());
    Function<Map<String, Long>, Future<Boolean>> planner =
        rows -> {
          CompiledQuery compiled = run.compiled.resultNow();
          PlanningContext planningContext =
              planningContext(compiled, run.submission.stored(), work)
                  .with(run.submission.saving());
          return context
              .planningPool()
              .submit(
                  run.analyst(),
                  () -> Planner.isWorthReplanning(compiled.program(), planningContext, rows));
        };
    // Snapshots stand still until the new plan ends, which for a recursion may be far off.
    boolean isWatched = stages.isShownToItsOwner(stage);
    if (!isWatched && run.review.isDue(stage, progress.get(), work, context.thresholds())) {
      run.review.start(stage, progress.get(), planner);
    }
    run.review
        .sizesToReplanWith(stage)
        .filter(_ -> !isWatched)
        .or(() ->
            run.explosions.advance(stage, progress.get(), work, context.thresholds(), planner))
        .or(() ->
            isWatched
                ? Optional.empty()
                : run.waste.advance(
                    stage, progress.get(), work, state, context.thresholds(), planner))
        .ifPresent(rows -> {
          workingState.put(work.withObservedRows(rows));
          stages.abandon(run, "its work so far favours another plan");
        });
  }

  /** Comes last in a step, so that a place that is freed goes to the first in line. */
  private void admitQueued(List<ActiveQuery> queue) {
    queue.sort(QueryAdmission.fairOrder(runs.values()).reversed());
    while (!queue.isEmpty()) {
      ActiveQuery next = queue.removeLast();
      if (next.suspended) {
        heavyStages.takeHeavyPlace(next, state.get(RunningStage.class, next.id()));
      } else {
        attempt(next, () -> advance(next));
      }
      if (QueryAdmission.isRunning(next)) {
        queue.sort(QueryAdmission.fairOrder(runs.values()).reversed());
      }
    }
  }

  private void advance(ActiveQuery run) {
    ActiveQuery.PendingPlan pendingPlan = run.pendingPlan;
    CompletableFuture<?> awaited = pendingPlan == null ? run.compiled : pendingPlan.next();
    if (awaited.isCompletedExceptionally()) {
      String problem = Refusal.of(awaited.exceptionNow()).getMessage();
      stop(run, QueryState.FAILED, "the query could not be planned: " + problem);
    } else if (!rebalancer.prepare()) {
      run.waitReason = FORMING;
    } else if (rebalancer.holds(run.submission)) {
      waitItsTurn(run, "the cluster is about to change its number of partitions");
    } else if (awaited.isDone() && (pendingPlan == null || isStale(pendingPlan))) {
      CompiledQuery compiled = run.compiled.resultNow();
      PlanningContext planningContext =
          planningContext(compiled, run.submission.stored(), state.get(SealedWork.class, run.id()))
              .with(run.submission.saving());
      run.pendingPlan =
          new ActiveQuery.PendingPlan(
              planningContext,
              context
                  .planningPool()
                  .submit(
                      run.analyst(),
                      () ->
                          compiled.next(
                              run.submission.request(), planningContext, run.logicalPlan)),
              workingState.millis());
    } else if (awaited.isDone() && pendingPlan != null) {
      switch (pendingPlan.next().resultNow()) {
        case NextAction.Run next -> start(run, next, pendingPlan.context());
        case NextAction.Done done -> complete(run, done);
        case NextAction.Fail(String reason) -> stop(run, QueryState.FAILED, reason);
      }
    }
  }

  /** Whether a table that the plan reads has gone, or one that it would build has appeared. */
  private boolean isStale(ActiveQuery.PendingPlan pendingPlan) {
    PlanningContext then = pendingPlan.context();
    return then.partitions() != rebalancer.partitions()
        || switch (pendingPlan.next().resultNow()) {
          case NextAction.Run(StagePlan plan, _, _, _) ->
              !exist(plan.inputs())
                  || StageLifecycle.keptNames(plan).stream()
                      .filter(name -> !then.sealed().containsKey(name))
                      .anyMatch(name -> state.find(CachedIndex.class, name).isPresent());
          case NextAction.Done done -> !exist(done.tables());
          case NextAction.Fail _ -> false;
        };
  }

  private boolean exist(Collection<Table> tables) {
    return Table.segmentsOf(tables).stream().allMatch(state::hasTable);
  }

  private void start(ActiveQuery run, NextAction.Run next, PlanningContext planned) {
    Optional<RunningStage> builder = stages.building(next.stage());
    long bytes = run.planBytes(next.stage(), budget.mostPlanBytes());
    if (run.repeats.isGoingInCircles(next.stage())) {
      stop(
          run,
          QueryState.FAILED,
          ("the query makes no progress: it derives %s again and again. That is a defect of the"
                  + " planner, so please report it; splitting the query may avoid it")
              .formatted(next.stage().title()));
    } else if (bytes > budget.mostPlanBytes()) {
      stop(
          run,
          QueryState.FAILED,
          ("the plan of %s takes more than %d MiB; load its facts and long constants into a data"
                  + " set, or split its rules")
              .formatted(
                  NameLimit.shortened(next.stage().title(), LONGEST_TITLE),
                  budget.mostPlanBytes() >> 20));
    } else if (!run.space.running && budget.isAwaitingDeletion(run.analyst())) {
      run.admitted = false;
      run.waitReason =
          "your ended queries fill your share of the coordinators; drop some, or fetch the quick"
              + " ones and wait a minute";
    } else if (!budget.hasRoomForStage(run.analyst(), bytes, runs.values())) {
      run.admitted = false;
      run.waitReason = "other queries with large plans or many facts are running";
    } else if (builder.isPresent()) {
      run.admitted = false;
      run.waitReason =
          "query " + builder.get().query() + " is building an index that this one needs";
    } else if (!hasRoom(run, next)) {
      run.admitted = false;
    } else if (!QueryAdmission.admit(run, next.stage(), runs.values(), workingState.millis())) {
      waitItsTurn(run, QueryAdmission.NO_PLACE);
    } else if (workingState.tryReserveLog(bytes)) {
      run.waitReason = "";
      run.pendingPlan = null;
      run.stageBytes = bytes;
      space.stageStarts(run, next.stage());
      stages.start(run, next, planned);
    }
    // Only the running queries are few.
    if (!run.admitted) {
      run.logicalPlan.clear();
    }
  }

  /** If not, the query waits, or has failed. */
  private boolean hasRoom(ActiveQuery run, NextAction.Run next) {
    StageSize size = run.sizeOf(next, state);
    Optional<String> never =
        SpaceAdmission.impossibility(next.stage(), size, state.view().copies(), space.space());
    if (never.isPresent()) {
      stop(run, QueryState.FAILED, never.get());
      return false;
    }
    Optional<String> wait = SpaceAdmission.reasonToWait(run, size, space.space(), runs.values());
    wait.ifPresent(reason -> waitItsTurn(run, reason));
    return wait.isEmpty();
  }

  private void waitItsTurn(ActiveQuery run, String reason) {
    run.waitReason = reason;
    historyRecorder.waitsItsTurn(run);
  }

  private void complete(ActiveQuery run, NextAction.Done done) {
    stages.requireCopies(done.tables());
    // A rewrite waits for those of its own query.
    boolean awaitsLastCopy =
        !run.submission.isClustering()
            && lastCopies.areUnderWay(
                Table.segmentsOf(done.tables()), cost -> historyRecorder.charge(run, cost));
    if (!awaitsLastCopy
        && done.tables().stream().allMatch(table -> replicaTracker.isSafe(table.id()))) {
      smallQueries.learnFrom(run);
      finisher.complete(run, done);
      remove(run);
    } else {
      run.waitReason =
          replicaTracker.diskFault().orElse("the answer is being copied to other hosts");
    }
  }
}
