package org.accrete.control.query;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.PublishedSnapshot;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.TablePin;
import org.accrete.control.state.UncopiedStage;

/**
 * Deals with tables of which some part is on no live node. One that can be derived again is dropped
 * and not waited for, unless the {@link PartRebuilder} can make the part again. Loaded, saved and
 * finished tables cannot be, so they are never dropped. Nor can a snapshot that was handed out: no
 * query waits for it, but it is kept until it expires.
 *
 * <p>The nodes that held a derived part usually held some of its sources too. While those are away
 * nothing can be derived again, and whoever brings them back will probably bring the part. So the
 * table is kept until then, and the stage that reads it. While any node is away, the tables of an
 * unfinished query are also kept for half a minute.
 */
final class LostTableHandler {
  private static final long WAIT_MILLIS = 30_000;

  /** By query, until when it waits for its tables. */
  private final Map<Long, Long> waitUntilMillis = new HashMap<>();

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final StageLifecycle stages;
  private final HistoryRecorder historyRecorder;

  LostTableHandler(
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      StageLifecycle stages,
      HistoryRecorder historyRecorder) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.stages = stages;
    this.historyRecorder = historyRecorder;
  }

  void step(Collection<ActiveQuery> runs) {
    Set<Long> lost = replicaTracker.unavailable();
    lost.removeIf(table -> !state.hasTable(table));
    if (!lost.isEmpty()) {
      UncopiedStage.inUse(state).forEach(stage -> stage.tables().forEach(lost::remove));
    }
    if (state.members().stream().allMatch(Member::live)) {
      waitUntilMillis.clear();
    } else if (!lost.isEmpty()) {
      keepWhileWorthWaiting(runs, lost);
    }
    if (lost.isEmpty()) {
      return;
    }
    state.all(DatasetEntry.class).forEach(dataset -> dataset.tables().forEach(lost::remove));
    state.all(RefreshEntry.class).forEach(refresh -> refresh.tables().forEach(lost::remove));
    state.all(LoadEntry.class).forEach(load -> load.tables().forEach(lost::remove));
    for (PassEntry pass : state.all(PassEntry.class)) {
      lost.remove(pass.table());
      pass.inputs().forEach(lost::remove);
    }
    state.all(TablePin.class).forEach(pin -> pin.tables().forEach(lost::remove));
    state.all(Rewrite.class).forEach(rewrite -> rewrite.tables().forEach(lost::remove));
    lost.removeAll(state.answerTables());
    runs.forEach(run -> run.submission.storedTables().forEach(lost::remove));
    keepIfNotDerivable(runs, lost);
    // No query uses these, and they could not be rebuilt for the next.
    state.all(UncopiedStage.class).stream()
        .filter(stage ->
            stage.isSealed()
                && !Collections.disjoint(stage.inputs(), lost)
                && !UncopiedStage.inUse(state).contains(stage))
        .flatMap(stage ->
            state.all(CachedIndex.class).stream()
                .map(CachedIndex::table)
                .filter(stage.tables()::contains))
        .forEachOrdered(lost::add);
    state.all(CachedIndex.class).stream()
        .filter(k -> lost.contains(k.table()))
        .forEach(workingState::remove);
    runs.forEach(run -> replan(run, lost));
    state
        .all(PublishedSnapshot.class)
        .forEach(published -> published.tables().values().forEach(lost::remove));
    lost.forEach(workingState::removeTable);
  }

  private void keepWhileWorthWaiting(Collection<ActiveQuery> runs, Set<Long> lost) {
    long now = workingState.millis();
    waitUntilMillis.keySet().retainAll(runs.stream().map(ActiveQuery::id).toList());
    Set<Long> awaited = new HashSet<>();
    for (ActiveQuery run : runs) {
      List<Long> held = state.get(SealedWork.class, run.id()).heldTables();
      if (!Collections.disjoint(held, lost)) {
        if (now < waitUntilMillis.computeIfAbsent(run.id(), _ -> now + WAIT_MILLIS)) {
          awaited.addAll(held);
        }
      }
    }
    lost.removeAll(awaited);
  }

  private void keepIfNotDerivable(Collection<ActiveQuery> runs, Set<Long> lost) {
    for (CachedIndex cachedIndex : state.all(CachedIndex.class)) {
      if (lost.contains(cachedIndex.table()) && isAnyAway(state.segmentsUnder(cachedIndex))) {
        lost.remove(cachedIndex.table());
      }
    }
    for (ActiveQuery run : runs) {
      Collection<Long> derived = IndexCache.tablesOutside(state, run);
      if (!Collections.disjoint(derived, lost) && isAnyAway(run.submission.storedTables())) {
        lost.removeAll(derived);
      }
    }
  }

  private boolean isAnyAway(List<Long> sources) {
    return sources.stream()
        .anyMatch(table -> state.hasTable(table) && !replicaTracker.isAvailable(table));
  }

  /** Why the query cannot go on until some node returns, if that is so. */
  Optional<String> stallReason(ActiveQuery run) {
    ClusterView view = state.view();
    if (view.hosts(view.liveIds().stream()) < view.copies()) {
      return Optional.of(
          "only one host is up, so nothing can be stored twice ("
              + replicaTracker.describeDownNodes()
              + ")");
    }
    Set<Long> unavailable = replicaTracker.unavailable();
    List<Long> needed =
        state
            .find(RunningStage.class, run.id())
            .map(RunningStage::inputs)
            .orElseGet(run::plannedInputs);
    if (Collections.disjoint(needed, unavailable)) {
      return Optional.empty();
    }
    return run.submission.stored().entrySet().stream()
        .filter(relation -> !Collections.disjoint(relation.getValue(), unavailable))
        .findFirst()
        .map(relation ->
            "part of %s in data set %s is on no live node (%s); the query goes on if a holder returns"
                .formatted(
                    relation.getKey(),
                    run.submission.request().dataset().orElse(""),
                    replicaTracker.describeDownNodes()));
  }

  private void abandon(ActiveQuery run, RunningStage stage, String cause) {
    ActiveQuery.AbandonedStage abandoned =
        new ActiveQuery.AbandonedStage(
            stage.plan(), workingState.millis() - stage.startedAtMillis());
    run.abandonedStage = run.abandonedStage.or(() -> Optional.of(abandoned));
    stages.abandon(run, cause);
  }

  private void replan(ActiveQuery run, Set<Long> lost) {
    SealedWork work = state.get(SealedWork.class, run.id());
    Optional<RunningStage> stage = state.find(RunningStage.class, run.id());
    boolean stageLost = stage.filter(s -> !Collections.disjoint(s.inputs(), lost)).isPresent();
    if (stageLost) {
      abandon(run, stage.orElseThrow(), "a table that it reads was lost");
    } else if (stage
        .flatMap(RunningStage::snapshot)
        .filter(snapshot -> !Collections.disjoint(snapshot.previous().values(), lost))
        .isPresent()) {
      workingState.put(stage.orElseThrow().withSnapshot(Optional.empty()));
    }
    if (!Collections.disjoint(work.heldTables(), lost)) {
      workingState.put(work.without((_, table) -> lost.contains(table)));
      run.repeats.excuse();
    }
    if (stageLost || !Collections.disjoint(work.tables().values(), lost)) {
      run.discardPlan();
      run.rebuilding = true;
      historyRecorder.recordRecovery(
          run, "both copies of a derived table were lost", workingState.millis());
    }
  }
}
