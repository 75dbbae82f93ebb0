package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.base.query.QueryState;
import org.accrete.base.rows.Heading;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.Datasets;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Description;
import org.accrete.control.state.Ending;
import org.accrete.control.state.Showing;
import org.accrete.control.state.Shown;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Submission;
import org.accrete.control.state.Work;
import org.accrete.language.plan.Table;

/** The edits with which a query ends. Whatever it alone named is then swept away. */
final class Endings {
  private final Journal journal;
  private final Catalogue state;
  private final Datasets datasets;
  private final Stages stages;
  private final Histories histories;

  Endings(Journal journal, Datasets datasets, Stages stages, Histories histories) {
    this.journal = journal;
    this.state = journal.state();
    this.datasets = datasets;
    this.stages = stages;
    this.histories = histories;
  }

  /** Ends the query with no answer. */
  void stop(Run run, QueryState ending, String reason) {
    state.find(Stage.class, run.id()).ifPresent(stage -> stages.end(run, stage, false));
    state.all(Shown.class, run.id()).forEach(journal::remove);
    end(run, ending, reason, Map.of());
  }

  void complete(Run run, Map<String, Table> answers) {
    Submission submission = run.submission;
    Map<String, Long> tables = new TreeMap<>();
    answers.forEach((relation, table) -> tables.put(relation, table.id()));
    Optional<String> saveAs = submission.request().saveAs();
    if (saveAs.isPresent()) {
      try {
        datasets.checkAddition(submission.caller(), saveAs.get(), submission.outputs(), false);
      } catch (Refusal taken) {
        stop(run, QueryState.FAILED, taken.getMessage());
        return;
      }
      List<Long> saved =
          submission.outputs().stream().map(Heading::relation).map(tables::get).toList();
      datasets.add(submission.caller(), saveAs.get(), submission.outputs(), saved);
    } else {
      answers.values().forEach(table -> journal.put(new Description(Stages.withoutSample(table))));
    }
    end(run, QueryState.COMPLETE, "", tables);
  }

  private void end(Run run, QueryState ending, String reason, Map<String, Long> answers) {
    histories.recovered(run);
    Showing showing = state.get(Showing.class, run.id());
    journal.announce(
        "query %d of %s ended after %d ms: %s"
            .formatted(
                run.id(),
                run.analyst(),
                journal.millis() - run.submission.atMillis(),
                reason.isEmpty() ? "complete" : reason));
    journal.remove(showing);
    journal.remove(state.get(Work.class, run.id()));
    journal.put(run.submission.ended());
    journal.put(
        new Ending(run.id(), ending, reason, journal.millis(), answers, showing.sequence() + 1));
  }
}
