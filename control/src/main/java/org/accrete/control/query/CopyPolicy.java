package org.accrete.control.query;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.Planner;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.IrreplaceableTable;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.core.table.Part;

/**
 * Decides which derived tables go without a second copy: see {@link UncopiedStage}. Only time
 * depends on this, never an answer.
 *
 * <p>A table is copied once a crash would cost more than about ten seconds of rebuilding. One crash
 * takes parts of every uncopied table, so all that are in use count together, and their rebuilds
 * would share the processors with every heavy stage. A table is also copied if that costs little
 * beside making it, and before a node is drained.
 */
final class CopyPolicy {
  private static final long MOST_EXPOSED_MILLIS = 10_000;

  /** If a rebuild fails, the stage that waits for it starts again. */
  private static final long LONGEST_READER_MILLIS = 120_000;

  /** A run of crashes would have the same tables rebuilt again and again. */
  private static final int MOST_RECOVERIES = 2;

  /** Every node holds the plans, so they are few and small. */
  private static final int MOST_STAGES = 64;

  /** The tables of a stage that scans no more are copied, which spares the log its plan. */
  private static final long FEW_ROWS = 1 << 16;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;

  CopyPolicy(LeaderContext context, WorkingState workingState, ReplicaTracker replicaTracker) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
  }

  /**
   * Only a stage without recursion can be run again for some partitions alone. A task counts only
   * once its part has been copied.
   */
  void started(ActiveQuery run, RunningStage stage) {
    markAnswers(run, stage);
    StagePlan plan = stage.plan();
    List<Long> tables =
        IntStream.range(0, plan.stores().size())
            .filter(store ->
                plan.stores()
                    .get(store)
                    .seal()
                    .filter(seal -> !(seal.role() instanceof Seal.Visible))
                    .isPresent())
            .mapToObj(store -> stage.id() + store)
            .toList();
    if (!tables.isEmpty()
        && plan.hasUniqueFixpoint()
        && !plan.recursive()
        && !plan.runsAsTasks()
        && !makesStoredRelations(run, stage)
        && plan.scannedRows() > Math.min(FEW_ROWS, context.thresholds().largeRows())
        && state.bytesOf(stage) < 4 * WorkingState.SMALL_BYTES
        && !hasManyRecoveries(stage)) {
      workingState.put(UncopiedStage.of(stage, tables));
    }
  }

  /** So that the cold replicas get each part of a large answer while the others are sealed. */
  private void markAnswers(ActiveQuery run, RunningStage stage) {
    long rows = stage.plan().inputs().stream().mapToLong(each -> each.statistics().rows()).sum();
    if (rows <= Math.min(FEW_ROWS, context.thresholds().largeRows())
        || run.submission.isClustering()) {
      return;
    }
    Predicate<Seal> isKept = keptSeals(run, stage);
    List<Store> stores = stage.plan().stores();
    for (int store = 0; store < stores.size(); store++) {
      if (stores.get(store).seal().filter(isKept).isPresent()) {
        workingState.put(new IrreplaceableTable(stage.id() + store));
      }
    }
  }

  /** A save keeps what it clusters once all of its outputs are sealed. */
  private Predicate<Seal> keptSeals(ActiveQuery run, RunningStage stage) {
    if (run.submission.saving().isPresent()) {
      Set<String> sealed = state.get(SnapshotWatermark.class, run.id()).tables().keySet();
      boolean isLast =
          makesStoredRelations(run, stage)
              && sealed.containsAll(run.submission.saving().get().outputs());
      return seal -> isLast && seal.role() instanceof Seal.Temporary;
    }
    Set<String> answers =
        Set.copyOf(Planner.answerNames(run.compiled.resultNow().program()).values());
    return seal -> seal.role() instanceof Seal.Output && answers.contains(seal.name());
  }

  /** A query that saves its outputs ends by clustering them. */
  private boolean makesStoredRelations(ActiveQuery run, RunningStage stage) {
    return run.submission.isClustering()
        || (run.submission.request().saveAs().isPresent()
            && state
                .get(SnapshotWatermark.class, run.id())
                .tables()
                .values()
                .containsAll(stage.inputs()));
  }

  void sealed(RunningStage stage) {
    state
        .find(UncopiedStage.class, stage.id())
        .map(running -> running.sealedAfter(ageMillis(stage)))
        .ifPresent(sealed -> {
          workingState.put(sealed);
          if (isCheapToCopy(stage, sealed.tables())) {
            workingState.beginCopying(sealed);
          }
        });
  }

  /** The tables are to outlive their query. */
  void requireCopies(Collection<Long> tables) {
    state.all(UncopiedStage.class).stream()
        .filter(stage -> !Collections.disjoint(stage.tables(), tables))
        .forEach(workingState::beginCopying);
  }

  void step() {
    if (state.count(UncopiedStage.class) == 0) {
      return;
    }
    forgetObsolete();
    List<UncopiedStage> all = state.all(UncopiedStage.class);
    if (isDraining()) {
      all.forEach(workingState::beginCopying);
      return;
    }
    all.stream().limit(Math.max(0, all.size() - MOST_STAGES)).forEach(workingState::beginCopying);
    List<RunningStage> running = state.all(RunningStage.class);
    long sharers =
        Math.max(1, running.stream().filter(stage -> stage.heavy() && !stage.suspended()).count());
    long exposedMillis = 0;
    for (UncopiedStage stage : UncopiedStage.inUse(state).reversed()) {
      if (exposedMillis + sharers * stage.costMillis() > MOST_EXPOSED_MILLIS) {
        workingState.beginCopying(stage);
      } else if (!stage.copying()) {
        exposedMillis += sharers * stage.costMillis();
      }
    }
    for (RunningStage stage : running) {
      if (exposedMillis + ageMillis(stage) > MOST_EXPOSED_MILLIS) {
        state.find(UncopiedStage.class, stage.id()).ifPresent(workingState::beginCopying);
      }
      if (ageMillis(stage) > LONGEST_READER_MILLIS || hasManyRecoveries(stage)) {
        UncopiedStage.lineageOf(stage.inputs(), state.all(UncopiedStage.class))
            .forEach(workingState::beginCopying);
      }
    }
  }

  private void forgetObsolete() {
    for (UncopiedStage stage : state.all(UncopiedStage.class)) {
      List<Long> left = stage.tables().stream().filter(state::hasTable).toList();
      boolean obsolete =
          stage.isSealed()
              ? left.stream().allMatch(this::needsNoPlan)
                  || !stage.inputs().stream().allMatch(state::hasTable)
              : state.all(RunningStage.class).stream().noneMatch(each -> each.id() == stage.id());
      if (obsolete) {
        if (!left.isEmpty()) {
          workingState.beginCopying(stage);
        }
        workingState.remove(stage);
      }
    }
  }

  /**
   * A node that reads every part may still report one as lost after it was rebuilt and copied.
   * Without its plan, the table would be dropped on that word.
   */
  private boolean needsNoPlan(long table) {
    return replicaTracker.isSafe(table) && !replicaTracker.unavailable().contains(table);
  }

  /** Copying a row takes about as long as scanning or joining eight. */
  private boolean isCheapToCopy(RunningStage stage, List<Long> tables) {
    long work = context.progress().apply(stage.id()).map(seen -> seen.usage().work()).orElse(0L);
    long rows =
        tables.stream().flatMap(table -> state.parts(table).stream()).mapToLong(Part::rows).sum();
    return 8 * rows < Math.max(work, stage.plan().scannedRows());
  }

  private boolean isDraining() {
    ClusterView view = state.view();
    return view.live().stream()
        .anyMatch(member -> member.draining() && view.holdsAnyPartition(member.id()));
  }

  private boolean hasManyRecoveries(RunningStage stage) {
    return state.get(QueryHistoryEntry.class, stage.query()).recoveries().size() > MOST_RECOVERIES;
  }

  private long ageMillis(RunningStage stage) {
    return workingState.millis() - stage.startedAtMillis();
  }
}
