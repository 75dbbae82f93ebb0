package org.accrete.control.query;

import java.util.Collection;
import java.util.Optional;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.runtime.port.StageProgress;

/** Applies {@link QueryAdmission} to stages that were let in as small, and have proved heavy. */
final class HeavyStages {
  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final StageLifecycle stages;
  private final Collection<ActiveQuery> runs;

  /** {@code runs} is a live view of the unfinished queries. */
  HeavyStages(
      LeaderContext context,
      WorkingState workingState,
      StageLifecycle stages,
      Collection<ActiveQuery> runs) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.stages = stages;
    this.runs = runs;
  }

  /**
   * Has a stage that has proved heavy wait, if there is no place for it, and says whether it must.
   * It is given up if that costs little, and otherwise suspended once it has made up for any fault.
   */
  boolean waitsIfHeavy(ActiveQuery run, RunningStage stage) {
    Optional<StageProgress> progress = context.progress().apply(stage.id());
    if (run.heavy
        || !(stage.suspended() || progress.filter(ServiceClass::hasProvedHeavy).isPresent())) {
      return false;
    } else if (!stage.suspended() && takeHeavyPlace(run, stage)) {
      return false;
    } else if (isCheapToRepeat(stage, progress)) {
      run.requeued = true;
      run.admitted = false;
      stages.abandon(run, "it has proved heavy, and must wait for a place");
    } else {
      boolean caughtUp = state.get(QueryHistoryEntry.class, run.id()).openRecovery().isEmpty();
      if (stage.suspended() != caughtUp) {
        workingState.put(stage.withSuspended(caughtUp));
      }
    }
    return true;
  }

  boolean isSuspended(ActiveQuery run) {
    return state.find(RunningStage.class, run.id()).filter(RunningStage::suspended).isPresent();
  }

  boolean takeHeavyPlace(ActiveQuery run, RunningStage stage) {
    if (QueryAdmission.takeHeavyPlace(run, runs)) {
      run.suspended = false;
      workingState.put(stage.withHeavyPlace());
    }
    return run.heavy;
  }

  private boolean isCheapToRepeat(RunningStage stage, Optional<StageProgress> progress) {
    return !stages.isShown(stage)
        && !stage.suspended()
        && stage.rewinds().size() == 1
        && (!stage.isLong(workingState.millis())
            || progress.filter(ServiceClass::isBarelyHeavy).isPresent());
  }
}
