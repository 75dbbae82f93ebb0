package org.accrete.control.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.FusedPlanner;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.QueryTemplate;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.FusedQueries;
import org.jspecify.annotations.Nullable;

/**
 * Tries each new query as a small one: one node evaluates its {@link FusedPlan} in memory, and the
 * {@link AnswerWriter} makes the answer durable. That takes two log entries, both shared with other
 * queries: the submission, during whose commit the query is evaluated, and the outcome.
 *
 * <p>Nothing is recorded of an attempt that gives no answer. So a query can be left to the {@link
 * QueryScheduler} at any moment, as if it had only just been submitted, and a new leader simply
 * tries again.
 */
final class SmallQueries {
  private static final long IDLE_TABLE_MILLIS = 2_000;

  private static final long MOST_PLANNING_MILLIS = 5_000;

  /**
   * If no attempt has ended by then, another node makes one too, and gets twice as long. It begins
   * sooner if the node that has the attempt is late.
   */
  private static final long HEDGE_MILLIS = 750;

  private static final long RETRY_MILLIS = 50;
  private static final int MOST_ATTEMPTS = 4;
  private static final int MOST_WAITS_FOR_INDEXES = 16;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final Rebalancer rebalancer;
  private final SpaceManager space;
  private final StageLifecycle stages;
  private final QueryFinisher finisher;
  private final Function<ActiveQuery, PlanningContext> planning;
  private final Supplier<Set<NodeId>> silentMembers;
  private final LateNodes late = new LateNodes();
  private final FusedPlanCache plans;
  private final VaryingConstants constants = new VaryingConstants();
  private final AnswerWriter writer;
  private final Map<Long, SmallQuery> queries = new TreeMap<>();

  private final IndexDemand demand;

  /** {@code planning} gives a query's context, with no table of the query's own. */
  SmallQueries(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      SpaceManager space,
      StageLifecycle stages,
      QueryFinisher finisher,
      Supplier<Set<NodeId>> silentMembers,
      Function<ActiveQuery, PlanningContext> planning) {
    this.context = context;
    this.workingState = workingState;
    this.rebalancer = rebalancer;
    this.space = space;
    this.stages = stages;
    this.finisher = finisher;
    this.planning = planning;
    this.silentMembers = silentMembers;
    state = workingState.state();
    plans = new FusedPlanCache(context, state);
    demand = new IndexDemand(workingState, context.fusedQueries().budgetRows());
    writer = new AnswerWriter(context, workingState, replicaTracker, IDLE_TABLE_MILLIS, 0);
  }

  /** Takes on a query that has begun no stage, unless its answers must become tables. */
  void consider(ActiveQuery run) {
    QueryRequest request = run.submission.request();
    if (context.fusedQueries().budgetRows() > 0
        && request.saveAs().isEmpty()
        && request.clusterKeys().isEmpty()
        && state.find(RunningStage.class, run.id()).isEmpty()
        && state.get(QueryHistoryEntry.class, run.id()).stages().isEmpty()) {
      queries.put(run.id(), new SmallQuery(run));
    }
  }

  /** Whether the scheduler must plan no stage for the query. */
  boolean handles(ActiveQuery run) {
    SmallQuery query = queries.get(run.id());
    return query != null && !(query.phase instanceof SmallQuery.Indexing);
  }

  /** The query has ended, or goes on in stages. */
  void release(ActiveQuery run) {
    Optional.ofNullable(queries.remove(run.id())).ifPresent(SmallQuery::cancel);
  }

  /** A query that was run in stages is about to be complete. */
  void learnFrom(ActiveQuery run) {
    demand.completedInStages(run.id());
  }

  /** Returns the queries that are now complete. {@code attempt} takes a step of one query. */
  List<ActiveQuery> step(BiConsumer<ActiveQuery, Runnable> attempt) {
    demand.step();
    List<ActiveQuery> complete = new ArrayList<>();
    List<SmallQuery> all = List.copyOf(queries.values());
    if (!all.isEmpty()) {
      late.update(
          silentMembers.get(),
          all.stream().flatMap(query -> query.attemptsUnderWay().stream()).toList(),
          workingState.millis());
      SmallQueryPlaces places = new SmallQueryPlaces(state.view(), all, late);
      all.forEach(query -> attempt.accept(query.run, () -> advance(query, places)));
    }
    writer.step(late.silent());
    for (SmallQuery query : List.copyOf(queries.values())) {
      if (query.phase instanceof SmallQuery.Writing writing && writing.slices().isDone()) {
        if (!writing.slices().isCompletedExceptionally()) {
          attempt.accept(
              query.run,
              () -> {
                finisher.complete(query.run, writing);
                complete.add(query.run);
              });
        }
        release(query.run);
        // Its place is free for the next step.
        context.controlThread().execute(() -> {});
      }
    }
    return complete;
  }

  @SuppressWarnings("ReferenceEquality")
  private void advance(SmallQuery query, SmallQueryPlaces places) {
    ActiveQuery run = query.run;
    if (query.phase instanceof SmallQuery.Indexing(ActiveQuery.PendingPlan build)
        && run.pendingPlan != build
        && state.find(RunningStage.class, run.id()).isEmpty()) {
      run.discardPlan();
      query.phase = new SmallQuery.Queued(0);
    }
    if (query.phase instanceof SmallQuery.Following following && !isWorthWaitingFor(following)) {
      query.phase = new SmallQuery.Queued(0);
    }
    if (query.phase instanceof SmallQuery.Queued(long untilMillis)
        && untilMillis <= workingState.millis()
        && run.compiled.isDone()) {
      plan(query);
    }
    if (query.phase instanceof SmallQuery.Planning planned) {
      startIfPlanned(query, planned, places);
    } else if (query.phase instanceof SmallQuery.Evaluating evaluating) {
      follow(query, evaluating, places);
    }
  }

  private void plan(SmallQuery query) {
    ActiveQuery run = query.run;
    if (run.compiled.isCompletedExceptionally() || !mayBeSmall(run)) {
      release(run);
    } else if (!rebalancer.prepare()) {
      run.waitReason = QueryScheduler.FORMING;
    } else {
      run.waitReason = "";
      if (query.instances.isEmpty()) {
        CompiledQuery compiled = run.compiled.resultNow();
        Stream.concat(constants.lift(compiled.program()).stream(), Stream.of(compiled.program()))
            .forEach(
                program -> query.instances.add(QueryTemplate.of(program, compiled.supplied())));
      }
      query.phase =
          new SmallQuery.Planning(
              plans.planFor(
                  query.question(),
                  rebalancer.partitions(),
                  run.analyst(),
                  () -> planning.apply(run)),
              workingState.millis());
    }
  }

  /**
   * Only stages enforce a quota, so one that is less than a small query may take rules that out.
   */
  private boolean mayBeSmall(ActiveQuery run) {
    int budgetRows = context.fusedQueries().budgetRows();
    CompiledQuery compiled = run.compiled.resultNow();
    return FusedPlanner.mayBeSmall(compiled.program(), compiled.supplied(), budgetRows)
        && run.submission.request().bytes() <= FusedOrder.MOST_GIVEN_BYTES
        && LongStream.of(run.submission.request().quotaBytes(), state.policy().maxQuotaBytes())
            .allMatch(quota -> quota == 0 || quota >= (long) budgetRows * FusedOrder.BYTES_PER_ROW);
  }

  private void startIfPlanned(
      SmallQuery query, SmallQuery.Planning planned, SmallQueryPlaces places) {
    if (workingState.millis() - planned.sinceMillis() > MOST_PLANNING_MILLIS) {
      planned.plan().cancel(false);
    }
    if (!planned.plan().isDone()) {
      return;
    } else if (planned.plan().isCompletedExceptionally()) {
      if (!planned.plan().isCancelled() && !(planned.plan().exceptionNow() instanceof Refusal)) {
        leaveToStages(query, FusedOutcome.NotSmall.DEFECT + planned.plan().exceptionNow());
      }
      release(query.run);
    } else if (planned.plan().resultNow().isEmpty()) {
      if (!planAgainWithConstants(query)) {
        release(query.run);
      }
    } else if (places.tryTake(query.run.analyst())) {
      SmallQuery.Evaluating evaluating =
          new SmallQuery.Evaluating(planned.plan().resultNow().get(), new ArrayList<>());
      query.phase = evaluating;
      attempt(query, evaluating, places);
    }
  }

  private void attempt(
      SmallQuery query, SmallQuery.Evaluating evaluating, SmallQueryPlaces places) {
    FusedOrder.Plan plan = evaluating.plan().plan();
    Map<String, List<byte[]>> given = new TreeMap<>();
    query
        .instance()
        .given()
        .forEach((relation, blocks) ->
            given.put(relation, blocks.stream().map(RowBlock::encode).toList()));
    Map<Long, Integer> copies = new TreeMap<>();
    plan.parts().keySet().forEach(table -> copies.put(table, state.copiesOf(table)));
    state
        .all(UncopiedStage.class)
        .forEach(stage -> stage.tables().forEach(table -> copies.replace(table, 1)));
    FusedQueries nodes = context.fusedQueries();
    NodeIdentity node = places.chooseNode(query.triedOn);
    CompletableFuture<FusedOutcome> outcome =
        nodes.run(node.id(), plan, new FusedOrder(plan.id(), given, copies, nodes.budgetRows()));
    var _ = outcome.thenRunAsync(() -> {}, context.controlThread());
    evaluating.attempts().add(new SmallQuery.Attempt(node, outcome, workingState.millis()));
    query.triedOn.add(node.id());
    space.markUsed(copies.keySet());
    workingState.attempts().forAllItems(writer::expectAnswer);
  }

  private void follow(SmallQuery query, SmallQuery.Evaluating evaluating, SmallQueryPlaces places) {
    List<SmallQuery.Attempt> attempts = evaluating.attempts();
    for (SmallQuery.Attempt attempt : attempts) {
      if (attempt.outcome().isDone()) {
        query.cancel();
        conclude(query, evaluating, attempt.outcome().resultNow());
        return;
      }
    }
    SmallQuery.Attempt last = attempts.getLast();
    if (state.view().isLive(last.node().id(), last.node().incarnation())
        && workingState.millis() - attempts.getFirst().atMillis()
            < (HEDGE_MILLIS << attempts.size()) - HEDGE_MILLIS
        && !(query.triedOn.size() < MOST_ATTEMPTS && places.shouldGoRound(attempts))) {
      return;
    } else if (query.triedOn.size() < MOST_ATTEMPTS) {
      attempt(query, evaluating, places);
    } else {
      leaveToStages(query, "no node has answered");
    }
  }

  private void conclude(SmallQuery query, SmallQuery.Evaluating evaluating, FusedOutcome outcome) {
    switch (outcome) {
      case FusedOutcome.Answered answered -> {
        // After a loss, lookups must not have to wait until an index has been made again.
        stages.requireCopies(
            evaluating.plan().plan().parts().keySet().stream()
                .filter(state::hasTable)
                .map(state::table)
                .toList());
        Map<String, byte[]> blocks = new TreeMap<>();
        for (RelationSchema output : query.run.submission.outputs()) {
          FusedOutcome.Relation rows = requireNonNull(answered.answers().get(output.relation()));
          if (rows.rows() > 0) {
            blocks.put(output.relation(), rows.block());
          }
        }
        query.phase =
            new SmallQuery.Writing(
                evaluating.plan().plan().fused(),
                answered,
                writer.add(blocks),
                evaluating.attempts().getFirst().atMillis());
      }
      case FusedOutcome.NotSmall(String reason) -> giveUpPlan(query, reason);
      case FusedOutcome.LacksIndex _
          when evaluating.plan().plan().partitions() != rebalancer.partitions() ->
          query.phase = new SmallQuery.Queued(workingState.millis());
      case FusedOutcome.LacksIndex(int store) ->
          buildIfWorthwhile(query, evaluating.plan().indexBuilds().get(store));
      case FusedOutcome.Interrupted _ when query.triedOn.size() < MOST_ATTEMPTS ->
          query.phase =
              new SmallQuery.Queued(workingState.millis() + (RETRY_MILLIS << query.triedOn.size()));
      case FusedOutcome.Interrupted _ -> leaveToStages(query, "its rows could not be fetched");
    }
  }

  private void buildIfWorthwhile(SmallQuery query, NextAction.@Nullable Run build) {
    ActiveQuery run = query.run;
    if (build == null) {
      giveUpPlan(query, "it scans a large relation");
    } else if (query.waitsForIndexes++ == MOST_WAITS_FOR_INDEXES) {
      leaveToStages(query, "its indexes are evicted as fast as they are built");
    } else if (!demand.hasProvedSmall(query.question())) {
      followOrGoFirst(query, "it lacks the " + build.stage().title());
    } else {
      run.pendingPlan =
          new ActiveQuery.PendingPlan(
              planning.apply(run), CompletableFuture.completedFuture(build), workingState.millis());
      query.phase = new SmallQuery.Indexing(run.pendingPlan);
      query.triedOn.clear();
    }
  }

  /** Forty queries that all went on in stages would take a minute, where one takes seconds. */
  private void followOrGoFirst(SmallQuery query, String reason) {
    OptionalLong first = demand.runningInStages(query.question());
    if (first.isPresent()) {
      query.phase = new SmallQuery.Following(first.getAsLong(), state.all(CachedIndex.class));
      query.triedOn.clear();
    } else {
      demand.goesOnInStages(query.run.id(), query.question());
      leaveToStages(query, reason);
    }
  }

  private boolean isWorthWaitingFor(SmallQuery.Following following) {
    return demand.isWorthWaitingFor(following.first())
        && following.cached().equals(state.all(CachedIndex.class));
  }

  private void giveUpPlan(SmallQuery query, String reason) {
    if (!planAgainWithConstants(query)) {
      leaveToStages(query, reason);
    }
  }

  /** A plan for any value of a number may be far worse than one for this value. */
  private boolean planAgainWithConstants(SmallQuery query) {
    query.instances.remove();
    query.phase = new SmallQuery.Queued(0);
    context.controlThread().execute(() -> {});
    return !query.instances.isEmpty();
  }

  private void leaveToStages(SmallQuery query, String reason) {
    workingState.logAfterCommit("query " + query.run.id() + " is run in stages, since " + reason);
    release(query.run);
  }
}
