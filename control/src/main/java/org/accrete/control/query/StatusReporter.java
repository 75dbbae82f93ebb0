package org.accrete.control.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.control.api.QueryReport;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.QueryState;
import org.accrete.core.query.SaveState;
import org.accrete.core.table.Statistics;

/** Describes queries to clients. */
final class StatusReporter {
  private record Condition(QueryState state, String reason) {}

  private final WorkingState workingState;
  private final Catalogue state;
  private final QueryScheduler queryScheduler;
  private final HistoryRecorder historyRecorder;
  private final LostTableHandler lostTables;

  StatusReporter(
      WorkingState workingState,
      QueryScheduler queryScheduler,
      HistoryRecorder historyRecorder,
      LostTableHandler lostTables) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.queryScheduler = queryScheduler;
    this.historyRecorder = historyRecorder;
    this.lostTables = lostTables;
  }

  /** Only a detailed status has the stages, and the relations that are just counted. */
  QueryReport of(SubmissionEntry submission, boolean detailed) {
    long query = submission.query();
    Optional<QueryOutcome> outcome = state.find(QueryOutcome.class, query);
    QueryHistoryEntry history = history(query);
    Condition condition =
        outcome
            .map(end -> new Condition(end.state(), end.reason()))
            .orElseGet(() -> condition(queryScheduler.find(query).orElseThrow(), history));
    long nowMillis = outcome.map(QueryOutcome::atMillis).orElse(workingState.millis());
    return new QueryReport(
        query,
        submission.caller().analyst(),
        submission.request().programName(),
        submission.request().dataset(),
        submission.wallMillis(),
        condition.state,
        condition.reason,
        save(submission, condition.state),
        history.secondsBetween(submission.atMillis(), nowMillis),
        history.joined(),
        history.bytesSent(),
        history.resources(),
        history.recoveries().stream()
            .map(recovery ->
                new QueryReport.Recovery(
                    recovery.cause(),
                    history.secondsBetween(submission.atMillis(), recovery.atMillis()),
                    history.secondsBetween(
                            recovery.atMillis(), recovery.redoneAtMillis().orElse(nowMillis))
                        + recovery.handoverMillis() / 1e3))
            .toList(),
        outcome.map(this::outputs).orElse(List.of()).stream()
            .filter(output -> detailed || isOutput(submission, output.relation()))
            .toList(),
        detailed ? history.stages() : List.of(),
        state
            .find(RunningStage.class, query)
            .flatMap(stage -> queryScheduler.find(query).orElseThrow().timeLeft.secondsOf(stage)),
        detailed ? outcome.map(QueryOutcome::notes).orElse(submission.notes()) : List.of());
  }

  /** With the running stage as far as it has got. */
  QueryHistoryEntry history(long query) {
    return state
        .find(RunningStage.class, query)
        .map(stage ->
            historyRecorder.including(queryScheduler.find(query).orElseThrow(), stage, false, true))
        .orElseGet(() -> state.get(QueryHistoryEntry.class, query));
  }

  private Condition condition(ActiveQuery run, QueryHistoryEntry history) {
    Optional<String> stall = lostTables.stallReason(run);
    if (stall.isPresent()) {
      return new Condition(QueryState.STALLED, stall.get());
    }
    if (history.stages().isEmpty() || ((run.requeued || run.space.waiting) && !run.admitted)) {
      return new Condition(QueryState.QUEUED, run.waitReason);
    } else if (state
        .find(RunningStage.class, run.id())
        .filter(RunningStage::suspended)
        .isPresent()) {
      return new Condition(QueryState.QUEUED, QueryAdmission.NO_PLACE);
    }
    return history
        .openRecovery()
        .map(recovery -> new Condition(QueryState.RECOVERING, recovery.cause()))
        .orElse(new Condition(QueryState.RUNNING, run.waitReason));
  }

  private SaveState save(SubmissionEntry submission, QueryState condition) {
    if (submission.request().saveAs().isEmpty()) {
      return SaveState.NOT_ASKED;
    } else if (condition != QueryState.COMPLETE
        || state.get(QueryOutcome.class, submission.query()).savedAnswers().isEmpty()) {
      return saveAfter(condition);
    }
    return state.all(RefreshEntry.class).stream()
        .filter(refresh -> refresh.queries().contains(submission.query()))
        .findAny()
        .map(refresh -> saveAfter(refresh.state()))
        .orElse(SaveState.UNKNOWN);
  }

  private static SaveState saveAfter(QueryState work) {
    if (!work.ended()) {
      return SaveState.PENDING;
    }
    return work == QueryState.COMPLETE ? SaveState.SAVED : SaveState.NOT_SAVED;
  }

  private static boolean isOutput(SubmissionEntry submission, String relation) {
    return submission.outputs().stream().anyMatch(schema -> schema.relation().equals(relation));
  }

  private List<QueryReport.Output> outputs(QueryOutcome outcome) {
    List<QueryReport.Output> outputs = new ArrayList<>();
    outcome
        .answers()
        .forEach((relation, table) -> {
          Statistics statistics = state.table(table).statistics();
          outputs.add(new QueryReport.Output(relation, statistics.rows(), statistics.digest()));
        });
    outcome
        .smallAnswers()
        .forEach((relation, answer) ->
            outputs.add(new QueryReport.Output(relation, answer.rows(), answer.digest())));
    outcome
        .savedAnswers()
        .forEach((relation, answer) ->
            outputs.add(new QueryReport.Output(relation, answer.rows(), answer.digest())));
    return outputs;
  }
}
