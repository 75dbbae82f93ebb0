package org.accrete.control.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.QueryReport;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.port.LoadStats;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;

/** Keeps each query's account of its stages, and of what faults cost it. */
final class HistoryRecorder {
  /** Faults this close together, such as a leader's replacement and its eviction, are one. */
  private static final long SAME_FAULT_MILLIS = 2_000;

  private static final int LONGEST_CAUSE = 200;
  private static final int MOST_RECOVERIES = 1_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;

  HistoryRecorder(LeaderContext context, WorkingState workingState) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
  }

  void recordRecovery(ActiveQuery run, String cause, long faultMillis) {
    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    long atMillis = Math.max(faultMillis, run.submission.atMillis());
    List<QueryHistoryEntry.Recovery> recoveries = new ArrayList<>(history.recoveries());
    long epoch = state.epoch().number();
    QueryHistoryEntry.Recovery open = history.openSetback().orElse(null);
    if (open != null && atMillis - open.atMillis() < SAME_FAULT_MILLIS) {
      String causes = open.cause() + (open.cause().length() < LONGEST_CAUSE ? "; " + cause : "");
      recoveries.set(
          recoveries.size() - 1,
          new QueryHistoryEntry.Recovery(
              causes, epoch, Math.min(atMillis, open.atMillis()), Optional.empty()));
    } else if (recoveries.size() < MOST_RECOVERIES) {
      recoveries.add(new QueryHistoryEntry.Recovery(cause, epoch, atMillis, Optional.empty()));
    }
    workingState.put(history.withSetbacks(recoveries));
  }

  /** Notes when the running stage has redone what each fault cost, the oldest first. */
  void observe(ActiveQuery run, RunningStage stage) {
    boolean caughtUp =
        run.abandonedStage
            .map(lost ->
                lost.title().equals(stage.plan().title())
                    && workingState.millis() - stage.startedAtMillis() >= lost.millis())
            .orElse(!run.rebuilding);
    if (caughtUp && state.get(QueryHistoryEntry.class, run.id()).openSetback().isPresent()) {
      progress(stage)
          .filter(seen -> seen.epoch() == state.epoch().number())
          .ifPresent(seen -> {
            if (seen.redoing()) {
              closeRecoveries(run, seen.redoneEpoch());
            } else {
              recovered(run);
            }
          });
    }
  }

  void recovered(ActiveQuery run) {
    run.rebuilding = false;
    run.abandonedStage = Optional.empty();
    closeRecoveries(run, Long.MAX_VALUE);
  }

  private void closeRecoveries(ActiveQuery run, long redoneEpoch) {
    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    List<QueryHistoryEntry.Recovery> recoveries =
        history.recoveries().stream()
            .map(each -> each.epoch() < redoneEpoch ? each.redoneAt(workingState.millis()) : each)
            .toList();
    if (!recoveries.equals(history.recoveries())) {
      workingState.put(history.withSetbacks(recoveries));
    }
  }

  void stageEnded(ActiveQuery run, RunningStage stage, boolean sealed) {
    if (sealed
        && run.abandonedStage.stream()
            .allMatch(lost -> lost.title().equals(stage.plan().title()))) {
      recovered(run);
    }
    workingState.put(including(run, stage, sealed, false));
  }

  /** The history as it would be if the running stage ended now. */
  QueryHistoryEntry including(
      ActiveQuery run, RunningStage stage, boolean sealed, boolean withProgress) {
    Optional<StageProgress> progress = progress(stage);
    StagePlan plan = stage.plan();
    Map<String, Long> joined = new LinkedHashMap<>();
    Map<String, Long> rows = new LinkedHashMap<>();
    List<PipelineStats> pipelines = progress.map(StageProgress::pipelines).orElse(List.of());
    for (int i = 0; i < pipelines.size(); i++) {
      String rule = run.rule(plan.pipelines().get(i).rule()).orElse(plan.title());
      joined.merge(rule, pipelines.get(i).joined(), Long::sum);
    }
    List<Long> rowsByStore = progress.map(StageProgress::rowsByStore).orElse(List.of());
    for (int i = 0; i < rowsByStore.size(); i++) {
      rows.merge(plan.stores().get(i).name(), rowsByStore.get(i), Math::max);
    }
    QueryReport.Stage status =
        new QueryReport.Stage(
            plan.title(),
            (stage.startedAtMillis() - run.submission.atMillis()) / 1e3,
            (workingState.millis() - stage.startedAtMillis()) / 1e3,
            sealed,
            plan.hubs(),
            counts(joined),
            counts(rows),
            progress.map(StageProgress::loadStats).orElse(LoadStats.NONE),
            progress.filter(_ -> withProgress));
    return state
        .get(QueryHistoryEntry.class, run.id())
        .withStage(
            status,
            progress.map(StageProgress::joined).orElse(0L),
            progress.map(StageProgress::bytesSent).orElse(0L));
  }

  private Optional<StageProgress> progress(RunningStage stage) {
    return context.progress().apply(stage.id());
  }

  private static List<QueryReport.Count> counts(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(count -> new QueryReport.Count(count.getKey(), count.getValue()))
        .toList();
  }
}
