package org.accrete.control.query;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Dataset;
import org.accrete.control.state.Ending;
import org.accrete.control.state.Kept;
import org.accrete.control.state.Load;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Shown;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Work;

/**
 * Deals with tables of which some part is on no live node. One that can be derived again is dropped
 * and not waited for. Loaded, saved and finished tables cannot be, so they are never dropped. Nor
 * can a snapshot that was handed out: no query waits for it, but it is kept until it expires.
 *
 * <p>The nodes that held a derived part usually held some of its sources too. While those are away
 * nothing can be derived again, and whoever brings them back will probably bring the part. So the
 * table is kept until then, and the stage that reads it.
 */
final class Losses {
  private final Journal journal;
  private final Catalogue state;
  private final Census census;
  private final Stages stages;
  private final Histories histories;

  Losses(Journal journal, Census census, Stages stages, Histories histories) {
    this.journal = journal;
    this.state = journal.state();
    this.census = census;
    this.stages = stages;
    this.histories = histories;
  }

  void step(Collection<Run> runs) {
    Set<Long> lost = census.unavailable();
    lost.removeIf(table -> !state.hasTable(table));
    if (lost.isEmpty()) {
      return;
    }
    state.all(Dataset.class).forEach(dataset -> dataset.tables().forEach(lost::remove));
    state.all(Load.class).forEach(load -> load.tables().forEach(lost::remove));
    state.all(Ending.class).forEach(ending -> ending.answers().values().forEach(lost::remove));
    runs.forEach(run -> run.submission.storedTables().forEach(lost::remove));
    keepIfNotDerivable(runs, lost);
    state.all(Kept.class).stream().filter(k -> lost.contains(k.table())).forEach(journal::remove);
    runs.forEach(run -> replan(run, lost));
    state.all(Shown.class).forEach(shown -> shown.tables().values().forEach(lost::remove));
    lost.forEach(journal::removeTable);
  }

  private void keepIfNotDerivable(Collection<Run> runs, Set<Long> lost) {
    for (Kept kept : state.all(Kept.class)) {
      if (lost.contains(kept.table()) && isAnyAway(kept.sources())) {
        lost.remove(kept.table());
      }
    }
    for (Run run : runs) {
      Collection<Long> derived = state.get(Work.class, run.id()).tables().values();
      if (!Collections.disjoint(derived, lost) && isAnyAway(run.submission.storedTables())) {
        lost.removeAll(derived);
      }
    }
  }

  private boolean isAnyAway(List<Long> sources) {
    return sources.stream().anyMatch(table -> state.hasTable(table) && !census.isAtHand(table));
  }

  /** Why the query cannot go on until some node returns, if that is so. */
  Optional<String> stall(Run run) {
    Roster roster = state.roster();
    if (roster.hosts(roster.liveIds().stream()) < roster.copies()) {
      return Optional.of(
          "only one host is up, so nothing can be stored twice (" + census.absentees() + ")");
    }
    Set<Long> unavailable = census.unavailable();
    List<Long> needed =
        state.find(Stage.class, run.id()).map(Stage::inputs).orElseGet(run::plannedInputs);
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
                    census.absentees()));
  }

  private void replan(Run run, Set<Long> lost) {
    Work work = state.get(Work.class, run.id());
    Optional<Stage> stage = state.find(Stage.class, run.id());
    boolean stageLost = stage.filter(s -> !Collections.disjoint(s.inputs(), lost)).isPresent();
    if (stageLost) {
      Stage ended = stage.orElseThrow();
      Run.GivenUp givenUp =
          new Run.GivenUp(ended.plan().title(), journal.millis() - ended.startedAtMillis());
      run.givenUp = run.givenUp.or(() -> Optional.of(givenUp));
      stages.end(run, ended, false);
    } else if (stage
        .flatMap(Stage::snapshot)
        .filter(snapshot -> !Collections.disjoint(snapshot.previous().values(), lost))
        .isPresent()) {
      journal.put(stage.orElseThrow().withSnapshot(Optional.empty()));
    }
    if (stageLost || !Collections.disjoint(work.tables().values(), lost)) {
      journal.put(work.without((_, table) -> lost.contains(table)));
      run.planning = null;
      run.rebuilding = true;
      histories.setBack(run, "both copies of a derived table were lost", journal.millis());
    }
  }
}
