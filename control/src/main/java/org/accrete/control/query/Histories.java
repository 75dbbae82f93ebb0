package org.accrete.control.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.reign.Journal;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.History;
import org.accrete.control.state.Stage;
import org.accrete.engine.port.Progress;
import org.accrete.engine.port.Strain;
import org.accrete.language.plan.StagePlan;

/** Keeps each query's account of its stages, and of what faults cost it. */
final class Histories {
  /** Faults this close together, such as a leader's replacement and its eviction, are one. */
  private static final long SAME_FAULT_MILLIS = 2_000;

  private static final int LONGEST_CAUSE = 200;
  private static final int MOST_SETBACKS = 1_000;

  private final LeaderContext context;
  private final Journal journal;
  private final Catalogue state;

  Histories(LeaderContext context, Journal journal) {
    this.context = context;
    this.journal = journal;
    this.state = journal.state();
  }

  void setBack(Run run, String cause, long faultMillis) {
    History history = state.get(History.class, run.id());
    long atMillis = Math.max(faultMillis, run.submission.atMillis());
    List<History.Setback> setbacks = new ArrayList<>(history.setbacks());
    long epoch = state.epoch().number();
    History.Setback open = history.openSetback().orElse(null);
    if (open != null && atMillis - open.atMillis() < SAME_FAULT_MILLIS) {
      String causes = open.cause() + (open.cause().length() < LONGEST_CAUSE ? "; " + cause : "");
      setbacks.set(
          setbacks.size() - 1,
          new History.Setback(
              causes, epoch, Math.min(atMillis, open.atMillis()), Optional.empty()));
    } else if (setbacks.size() < MOST_SETBACKS) {
      setbacks.add(new History.Setback(cause, epoch, atMillis, Optional.empty()));
    }
    journal.put(history.withSetbacks(setbacks));
  }

  /** Notes when the running stage has redone what each fault cost, the oldest first. */
  void observe(Run run, Stage stage) {
    boolean caughtUp =
        run.givenUp
            .map(lost ->
                lost.title().equals(stage.plan().title())
                    && journal.millis() - stage.startedAtMillis() >= lost.millis())
            .orElse(!run.rebuilding);
    if (caughtUp && state.get(History.class, run.id()).openSetback().isPresent()) {
      progress(stage)
          .filter(seen -> seen.epoch() == state.epoch().number())
          .ifPresent(seen -> {
            if (seen.redoing()) {
              closeSetbacks(run, seen.redoneEpoch());
            } else {
              recovered(run);
            }
          });
    }
  }

  void recovered(Run run) {
    run.rebuilding = false;
    run.givenUp = Optional.empty();
    closeSetbacks(run, Long.MAX_VALUE);
  }

  private void closeSetbacks(Run run, long redoneEpoch) {
    History history = state.get(History.class, run.id());
    List<History.Setback> setbacks =
        history.setbacks().stream()
            .map(each -> each.epoch() < redoneEpoch ? each.redoneAt(journal.millis()) : each)
            .toList();
    if (!setbacks.equals(history.setbacks())) {
      journal.put(history.withSetbacks(setbacks));
    }
  }

  void stageEnded(Run run, Stage stage, boolean sealed) {
    if (sealed
        && run.givenUp.stream().allMatch(lost -> lost.title().equals(stage.plan().title()))) {
      recovered(run);
    }
    journal.put(including(run, stage, sealed, false));
  }

  /** The history as it would be if the running stage ended now. */
  History including(Run run, Stage stage, boolean sealed, boolean withProgress) {
    Optional<Progress> progress = progress(stage);
    StagePlan plan = stage.plan();
    Map<String, Long> joined = new LinkedHashMap<>();
    Map<String, Long> rows = new LinkedHashMap<>();
    List<Long> joinedByPipeline = progress.map(Progress::joinedByPipeline).orElse(List.of());
    for (int i = 0; i < joinedByPipeline.size(); i++) {
      String rule = run.rule(plan.pipelines().get(i).rule()).orElse(plan.title());
      joined.merge(rule, joinedByPipeline.get(i), Long::sum);
    }
    List<Long> rowsByStore = progress.map(Progress::rowsByStore).orElse(List.of());
    for (int i = 0; i < rowsByStore.size(); i++) {
      rows.merge(plan.stores().get(i).name(), rowsByStore.get(i), Math::max);
    }
    QueryStatus.Stage status =
        new QueryStatus.Stage(
            plan.title(),
            (stage.startedAtMillis() - run.submission.atMillis()) / 1e3,
            (journal.millis() - stage.startedAtMillis()) / 1e3,
            sealed,
            plan.hubs(),
            counts(joined),
            counts(rows),
            progress.map(Progress::strain).orElse(Strain.NONE),
            progress.filter(_ -> withProgress));
    return state
        .get(History.class, run.id())
        .withStage(
            status,
            progress.map(Progress::joined).orElse(0L),
            progress.map(Progress::bytesSent).orElse(0L));
  }

  private Optional<Progress> progress(Stage stage) {
    return context.progress().apply(stage.id());
  }

  private static List<QueryStatus.Count> counts(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(count -> new QueryStatus.Count(count.getKey(), count.getValue()))
        .toList();
  }
}
