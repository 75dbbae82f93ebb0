package org.accrete.control.query;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.control.data.CachedPieces;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.pass.PassGraph;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageOrder;

/** The edits with which a stage starts and ends. */
final class StageLifecycle {

  private final WorkingState workingState;
  private final Catalogue state;
  private final HistoryRecorder historyRecorder;
  private final SubmissionBudget budget;
  private final CopyPolicy copyPolicy;

  StageLifecycle(
      WorkingState workingState,
      HistoryRecorder historyRecorder,
      SubmissionBudget budget,
      CopyPolicy copyPolicy) {
    this.copyPolicy = copyPolicy;
    this.budget = budget;
    this.workingState = workingState;
    this.state = workingState.state();
    this.historyRecorder = historyRecorder;
  }

  /** The stage, if it is running and the epoch in which something was decided about it still is. */
  Optional<RunningStage> current(long id, long epoch) {
    return state.all(RunningStage.class).stream()
        .filter(stage -> stage.id() == id && epoch == state.epoch().number())
        .findAny();
  }

  /**
   * A running stage that will keep a table that this plan would keep too, and that is worth waiting
   * for. One with other work may never end, and a small query waits only for work that it needs.
   */
  Optional<RunningStage> building(StagePlan plan) {
    List<String> wanted = keptNames(plan);
    return state.all(RunningStage.class).stream()
        .filter(stage -> !stage.plan().recursive() && !stage.suspended())
        .filter(stage -> !Collections.disjoint(keptNames(stage.plan()), wanted))
        .filter(stage ->
            sealsOnly(stage.plan(), wanted)
                || (ServiceClass.isHeavy(plan) && joinsNothing(stage.plan())))
        .findFirst();
  }

  private static boolean sealsOnly(StagePlan plan, List<String> keptNames) {
    return plan.stores().stream()
        .flatMap(store -> store.seal().stream())
        .allMatch(seal -> seal.role() instanceof Seal.Cached && keptNames.contains(seal.name()));
  }

  /** Whether its work is in proportion to its input, as in an index build. */
  private static boolean joinsNothing(StagePlan plan) {
    return plan.pipelines().stream()
        .flatMap(pipeline -> pipeline.steps().stream())
        .allMatch(step ->
            step instanceof Step.Filter
                || step instanceof Step.Compute
                || step instanceof Step.Exchange
                || step instanceof Step.Emit
                || step instanceof Step.Accumulate);
  }

  static List<String> keptNames(StagePlan plan) {
    return plan.stores().stream()
        .flatMap(store -> store.seal().stream())
        .filter(seal -> seal.role() instanceof Seal.Cached)
        .map(Seal::name)
        .toList();
  }

  /**
   * Whether a snapshot shows its rows, or is about to. A successor may be unable to build on that.
   */
  boolean isShown(RunningStage stage) {
    return stage.snapshot().isPresent()
        || state.get(SnapshotWatermark.class, stage.query()).latest().values().stream()
            .anyMatch(latest -> latest.stage() == stage.id());
  }

  /** Only the owner may choose fresh snapshots over a better plan. */
  boolean isShownToItsOwner(RunningStage stage) {
    return isShown(stage)
        && state.get(SnapshotWatermark.class, stage.query()).ownersStage() == stage.id();
  }

  void start(ActiveQuery run, NextAction.Run next, PlanningContext planned) {
    SealedWork work = state.get(SealedWork.class, run.id());
    boolean afterFault = !state.get(QueryHistoryEntry.class, run.id()).recoveries().isEmpty();
    List<Integer> firstOwners = firstOwners(work.firstOwners(), afterFault);
    workingState.put(
        work.without((name, _) -> next.unneededTables().contains(name))
            .withCached(cachedTablesOf(next, planned))
            .withFirstOwners(firstOwners));
    StagePlan plan = TaskedStages.choose(next.stage(), planned);
    begin(
        run,
        plan,
        QueryLimitPolicy.quotaBytes(run.submission, plan, state),
        afterFault,
        firstOwners);
  }

  /** Gives up a stage that runs as tasks, and runs its plan as any other is. */
  void restartOnExchange(ActiveQuery run, RunningStage stage, String reason) {
    long bytes = run.stageBytes;
    abandon(run, "it begins again without tasks, since " + reason);
    run.stageBytes = bytes;
    begin(
        run,
        stage.plan().withRecovery(StagePlan.Recovery.RECOMPUTE),
        stage.quotaBytes(),
        !state.get(QueryHistoryEntry.class, run.id()).recoveries().isEmpty(),
        stage.firstOwners());
  }

  private void begin(
      ActiveQuery run,
      StagePlan plan,
      long quotaBytes,
      boolean afterFault,
      List<Integer> firstOwners) {
    int tables = plan.runsAsTasks() ? new PassGraph(plan).scan() + 1 : plan.stores().size();
    RunningStage stage =
        new RunningStage(
            run.id(),
            workingState.issueTables(tables),
            run.analyst(),
            withoutSamples(plan),
            quotaBytes,
            workingState.millis(),
            List.of(Rewind.start(state.epoch().number())),
            Optional.empty(),
            state.history().terms().getLast().id(),
            run.heavy,
            false,
            afterFault,
            firstOwners);
    workingState.put(stage);
    copyPolicy.started(run, stage);
  }

  /** After a fault they stay those of the last stage, unless the cluster has grown. */
  private List<Integer> firstOwners(List<Integer> last, boolean afterFault) {
    List<Integer> now =
        StageOrder.numbered(state.view().placement().stream().map(ReplicaSet::owner).toList());
    return afterFault && last.size() == now.size() && Collections.max(last) >= Collections.max(now)
        ? last
        : now;
  }

  /** Those that the stage reads or that its plan rests on, unless they have gone since. */
  private Map<String, Long> cachedTablesOf(NextAction.Run next, PlanningContext planned) {
    Set<Long> used = new HashSet<>(Table.segmentsOf(next.stage().inputs()));
    next.cachedTables().forEach(name -> used.add(planned.table(name).id()));
    Map<String, Long> cached = new TreeMap<>();
    planned
        .sealed()
        .forEach((name, table) -> {
          if (table.isCached() && used.contains(table.id()) && state.hasTable(table.id())) {
            cached.put(name, table.id());
          }
        });
    return cached;
  }

  void requireCopies(Collection<Table> answers) {
    copyPolicy.requireCopies(answers.stream().flatMap(table -> table.segments().stream()).toList());
  }

  void rewind(RunningStage stage, Rewind rewind) {
    workingState.put(stage.withRewind(rewind));
  }

  void seal(
      ActiveQuery run,
      RunningStage stage,
      Map<Integer, StageDecisions.WrittenTable> written,
      Set<EvaluationError> errors) {
    Map<String, Long> tables = new TreeMap<>();
    Map<String, Long> cached = new TreeMap<>();
    long mostRows = 0;
    long sampleBytes = sampleBytes(stage);
    for (int index = 0; index < stage.plan().stores().size(); index++) {
      Optional<Seal> seal = stage.plan().stores().get(index).seal();
      if (seal.isEmpty()) {
        continue;
      }
      long table = stage.id() + index;
      StageDecisions.WrittenTable sealed = Objects.requireNonNull(written.get(index));
      commit(stage, index, table, sealed, sealed.statistics().withSampleOf(sampleBytes));
      if (seal.get().role() instanceof Seal.Cached role) {
        cached.put(seal.get().name(), cache(seal.get().name(), table, role));
      } else {
        tables.put(seal.get().name(), table);
        mostRows = Math.max(mostRows, state.table(table).statistics().rows());
      }
    }
    workingState.put(
        state
            .get(SealedWork.class, run.id())
            .withSealed(tables, mostRows, errors)
            .withCached(cached));
    run.repeats.sealed(stage.plan());
    copyPolicy.sealed(stage);
    end(run, stage, true);
  }

  /** Returns the table that is cached under the name: if two queries built one, the first stays. */
  private long cache(String name, long table, Seal.Cached role) {
    Optional<CachedIndex> first = state.find(CachedIndex.class, name);
    if (first.isEmpty()) {
      workingState.put(new CachedIndex(name, table, role.sources(), role.state().isPresent()));
      CachedPieces.dropSuperseded(state.table(table), workingState);
    }
    return first.map(CachedIndex::table).orElse(table);
  }

  /**
   * Commits a store's table, as its snapshot watermark if it is an output's. If a part's holders
   * have changed since it was written, every node is asked again what it has.
   */
  void commit(
      RunningStage stage,
      int index,
      long table,
      StageDecisions.WrittenTable written,
      Statistics kept) {
    Store store = stage.plan().stores().get(index);
    Seal seal = store.seal().orElseThrow();

    boolean isSealed = table == stage.id() + index;
    boolean isGathered = isSealed && store.mayBeGathered() && written.parts().size() == 1;
    Table made = Table.sealed(table, store, kept);
    workingState.putTable(
        isGathered ? made.unrouted() : made,
        written.parts().stream().map(DurablePart::part).toList());
    SnapshotWatermark watermark = state.get(SnapshotWatermark.class, stage.query());
    if (seal.role() instanceof Seal.Visible visible) {
      workingState.put(
          watermark.with(visible.relation(), new SnapshotWatermark.Latest(table, stage.id())));
    }
    if (!written.parts().stream()
        .allMatch(durable -> state.view().isWherePlaced(durable.part(), durable.holders()))) {
      workingState.put(state.epoch().nextReportVersion());
    }
  }

  /**
   * The one way to give up a stage, running or only planned. Nothing of it is kept. Unless the
   * query ends, the planner is then asked again, and sees whatever the caller has changed.
   */
  void abandon(ActiveQuery run, String reason) {
    run.discardPlan();
    state
        .find(RunningStage.class, run.id())
        .ifPresent(stage -> {
          workingState.logAfterCommit(
              "query %d gives up %s: %s".formatted(run.id(), stage.plan().title(), reason));
          end(run, stage, false);
        });
  }

  private void end(ActiveQuery run, RunningStage stage, boolean sealed) {
    historyRecorder.stageEnded(run, stage, sealed);
    workingState.remove(stage);
    run.stageBytes = 0;
  }

  /** The table as those need it who do not plan: they are spared up to a megabyte. */
  static Table withoutSample(Table table) {
    return table.summarized(brief(table.statistics()));
  }

  static Statistics brief(Statistics full) {
    return new Statistics(full.rows(), full.digest(), List.of(), List.of());
  }

  /** A query with very many tables keeps a smaller sample of each. */
  private long sampleBytes(RunningStage stage) {
    int earlier = state.get(SealedWork.class, stage.query()).tables().size();
    long sealed =
        Math.max(
            1, stage.plan().stores().stream().filter(store -> store.seal().isPresent()).count());
    return Math.min(
        Statistics.STAGE_SAMPLE_BYTES / (sealed + earlier / 2),
        budget.sampleBytes(stage.analyst(), sealed));
  }

  static StagePlan withoutSamples(StagePlan plan) {
    List<Table> inputs = plan.inputs().stream().map(StageLifecycle::withoutSample).toList();
    return new StagePlan(
        plan.title(), inputs, plan.stores(), plan.pipelines(), plan.depth(), plan.recovery());
  }
}
