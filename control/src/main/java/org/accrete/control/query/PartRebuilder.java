package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.Rewind;

/**
 * Makes the lost parts of uncopied tables again, by running the plan of their {@link UncopiedStage}
 * for those partitions alone. Stages that read the tables keep their state, and wait.
 *
 * <p>A part is named by its checksum, and storage takes no other part for a committed table. So a
 * rebuild gives the same bytes or fails, and the positions in checkpoints stay good. After a
 * failure the plan is forgotten, which leaves the table to the {@link LostTableHandler}.
 */
final class PartRebuilder {
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final HistoryRecorder historyRecorder;
  private final QueryScheduler queries;

  PartRebuilder(
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      HistoryRecorder historyRecorder,
      QueryScheduler queries) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.historyRecorder = historyRecorder;
    this.queries = queries;
  }

  /** A lost table is rebuilt only once a stage reads it, or its copies are due. */
  void step() {
    if (state.count(UncopiedStage.class) == 0) {
      return;
    }
    List<UncopiedStage> inUse = UncopiedStage.inUse(state);
    state.all(UncopiedStage.class).stream()
        .filter(stage -> stage.rebuild().isPresent() && !inUse.contains(stage))
        .forEach(stage -> workingState.put(stage.withoutRebuild()));
    Set<Long> lost = replicaTracker.unavailable();
    List<UncopiedStage> damaged =
        inUse.reversed().stream()
            .filter(stage -> !Collections.disjoint(lost, stage.tables()))
            .toList();
    if (damaged.isEmpty() || !replicaTracker.haveOwnersReported()) {
      return;
    }
    for (ActiveQuery run : queries.all()) {
      List<Long> wanted = new ArrayList<>();
      state.find(RunningStage.class, run.id()).ifPresent(stage -> wanted.addAll(stage.inputs()));
      UncopiedStage.lineageOf(state.get(SealedWork.class, run.id()).heldTables(), inUse.reversed())
          .stream()
          .filter(UncopiedStage::copying)
          .forEach(stage -> wanted.addAll(stage.tables()));
      UncopiedStage.lineageOf(wanted, damaged).forEach(stage -> start(run, stage.id()));
    }
  }

  private void start(ActiveQuery run, long id) {
    UncopiedStage stage = state.get(UncopiedStage.class, id);
    if (stage.rebuild().isPresent()) {
      return;
    }
    List<Part> parts =
        stage.tables().stream()
            .filter(state::hasTable)
            .flatMap(table -> replicaTracker.lackedByOwners(table).stream())
            .toList();
    if (parts.isEmpty()) {
      return;
    }
    String title =
        "%d of %d partitions, lost from %s"
            .formatted(
                parts.stream().map(Part::partition).distinct().count(),
                state.view().placement().size(),
                stage.plan().title());
    workingState.logAfterCommit("query %d rebuilds %s".formatted(run.id(), title));
    RunningStage rebuild =
        new RunningStage(
            run.id(),
            workingState.issueTables(stage.plan().stores().size()),
            run.analyst(),
            stage.plan().withTitle(title),
            Long.MAX_VALUE,
            workingState.millis(),
            List.of(Rewind.start(state.epoch().number())),
            Optional.empty(),
            state.history().terms().getLast().id(),
            false,
            false,
            true,
            List.of());
    workingState.put(stage.withRebuild(rebuild, parts));
  }

  /** As {@link StageLifecycle#current}, for the stage that this one is rebuilding. */
  Optional<UncopiedStage> current(long rebuild, long epoch) {
    return state.all(UncopiedStage.class).stream()
        .filter(stage -> stage.rebuild().filter(each -> each.id() == rebuild).isPresent())
        .filter(_ -> epoch == state.epoch().number())
        .findAny();
  }

  void rewind(UncopiedStage stage, Rewind rewind) {
    stage
        .rebuild()
        .filter(rebuild -> rebuild.rewinds().getLast().epoch() < rewind.epoch())
        .ifPresent(rebuild ->
            workingState.put(stage.withRebuild(rebuild.withRewind(rewind), stage.lostParts())));
  }

  void finish(UncopiedStage stage) {
    RunningStage rebuild = stage.rebuild().orElseThrow();
    queries.find(rebuild.query()).ifPresent(run -> historyRecorder.rebuilt(run, rebuild));
    workingState.put(stage.withoutRebuild());
    // The reports that the parts are lost must not start another rebuild.
    workingState.put(state.epoch().nextReportVersion());
  }

  void giveUp(UncopiedStage stage, String reason) {
    workingState.logAfterCommit(
        "could not rebuild %s: %s".formatted(stage.rebuild().orElseThrow().plan().title(), reason));
    workingState.remove(stage);
    workingState.put(state.epoch().nextReportVersion());
  }
}
