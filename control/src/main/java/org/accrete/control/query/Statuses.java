package org.accrete.control.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.base.query.QueryState;
import org.accrete.base.table.Statistics;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Ending;
import org.accrete.control.state.History;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Submission;

/** Describes queries to clients. */
final class Statuses {
  private record Condition(QueryState state, String reason) {}

  private final Journal journal;
  private final Catalogue state;
  private final Runs runs;
  private final Histories histories;
  private final Losses losses;

  Statuses(Journal journal, Runs runs, Histories histories, Losses losses) {
    this.journal = journal;
    this.state = journal.state();
    this.runs = runs;
    this.histories = histories;
    this.losses = losses;
  }

  /** Only a detailed status has the stages, and the relations that are just counted. */
  QueryStatus of(Submission submission, boolean detailed) {
    long query = submission.query();
    Optional<Ending> ending = state.find(Ending.class, query);
    History history =
        state
            .find(Stage.class, query)
            .map(stage -> histories.including(runs.find(query).orElseThrow(), stage, false, true))
            .orElseGet(() -> state.get(History.class, query));
    Condition condition =
        ending
            .map(end -> new Condition(end.state(), end.reason()))
            .orElseGet(() -> condition(runs.find(query).orElseThrow(), history));
    long nowMillis = ending.map(Ending::atMillis).orElse(journal.millis());
    return new QueryStatus(
        query,
        submission.caller().analyst(),
        submission.request().programName(),
        submission.request().dataset(),
        submission.wallMillis(),
        condition.state,
        condition.reason,
        (nowMillis - submission.atMillis()) / 1e3,
        history.joined(),
        history.bytesSent(),
        history.setbacks().stream()
            .map(setback ->
                new QueryStatus.Recovery(
                    setback.cause(),
                    (setback.atMillis() - submission.atMillis()) / 1e3,
                    (setback.redoneAtMillis().orElse(nowMillis) - setback.atMillis()) / 1e3))
            .toList(),
        ending.map(this::outputs).orElse(List.of()).stream()
            .filter(output -> detailed || isOutput(submission, output.relation()))
            .toList(),
        detailed ? history.stages() : List.of());
  }

  private Condition condition(Run run, History history) {
    Optional<String> stall = losses.stall(run);
    if (stall.isPresent()) {
      return new Condition(QueryState.STALLED, stall.get());
    }
    if (history.stages().isEmpty() || (run.turnedBack && !run.admitted)) {
      return new Condition(QueryState.QUEUED, run.waiting);
    }
    return history
        .openSetback()
        .map(setback -> new Condition(QueryState.RECOVERING, setback.cause()))
        .orElse(new Condition(QueryState.RUNNING, run.waiting));
  }

  private static boolean isOutput(Submission submission, String relation) {
    return submission.outputs().stream().anyMatch(heading -> heading.relation().equals(relation));
  }

  private List<QueryStatus.Output> outputs(Ending ending) {
    List<QueryStatus.Output> outputs = new ArrayList<>();
    ending
        .answers()
        .forEach((relation, table) -> {
          Statistics statistics = state.table(table).statistics();
          outputs.add(new QueryStatus.Output(relation, statistics.rows(), statistics.digest()));
        });
    return outputs;
  }
}
