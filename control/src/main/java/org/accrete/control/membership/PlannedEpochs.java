package org.accrete.control.membership;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RunningStage;
import org.accrete.runtime.port.PlannedMoves;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageProgress.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Pauses firing before each planned move, until what was fired has arrived and the successors have
 * it. The epoch's rewind is then empty, so no worker scans its facts or fires any again. A move is
 * sound without that, so it does not wait for long.
 */
final class PlannedEpochs {
  /** About what a rewind costs. */
  private static final long LONGEST_PAUSE_MILLIS = 3_000;

  /** Every load outdates the reports, so among many loads no pause would ever last to its end. */
  private static final int MOST_CALLED_OFF = 3;

  private record Move(long reportVersion, Set<Long> stages, Set<Long> awaited, Runnable commit) {}

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private @Nullable Move move;
  private int calledOff;
  private long beganAtMillis;
  private long drainMillis;
  private Set<Long> stalled = Set.of();
  private long stalledInEpoch;
  private boolean isPlanned;
  private long lastStallMillis;

  PlannedEpochs(LeaderContext context, WorkingState workingState) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
  }

  boolean isUnderWay() {
    return move != null;
  }

  /** From the last planned move's beginning until its stages ran again. */
  long lastStallMillis() {
    return lastStallMillis;
  }

  /**
   * Drains the stages up to {@code lastStage}, and then runs {@code commit}, which begins the
   * epoch. It is not run if the nodes' reports are outdated first, or a stage begins its seal. Once
   * that has happened a few times in an epoch, it is run at once.
   */
  void begin(Set<Integer> partitions, long lastStage, Runnable commit) {
    Set<Long> stages = new TreeSet<>(stagesIn(Phase.RUNNING));
    stages.removeIf(stage -> stage > lastStage);
    if (partitions.isEmpty() || stages.isEmpty() || calledOff >= MOST_CALLED_OFF) {
      commit.run();
      return;
    }
    Set<Long> awaited = new TreeSet<>(stages);
    move = new Move(state.epoch().reportVersion(), stages, awaited, commit);
    beganAtMillis = workingState.millis();
    stalled = Set.of();
    context
        .plannedMoves()
        .setPause(
            Optional.of(
                new PlannedMoves.Pause(
                    state.epoch().number(),
                    Set.copyOf(stages),
                    partitions,
                    stage -> context.controlThread().execute(() -> awaited.remove(stage)))));
  }

  void step() {
    Move current = move;
    if (current == null) {
      timeStall();
      return;
    }
    current.awaited().retainAll(stagesIn(Phase.RUNNING));
    drainMillis = workingState.millis() - beganAtMillis;
    if (state.epoch().reportVersion() != current.reportVersion()
        || stagesIn(Phase.SEALING).stream().anyMatch(current.stages()::contains)) {
      move = null;
      calledOff++;
      context.plannedMoves().setPause(Optional.empty());
    } else if (current.awaited().isEmpty() || drainMillis >= LONGEST_PAUSE_MILLIS) {
      // The pause ends with its epoch.
      move = null;
      calledOff = 0;
      current.commit().run();
      stalled = current.stages();
      stalledInEpoch = state.epoch().number();
      isPlanned = true;
    }
  }

  /** Times the other epochs too, for the log. */
  private void timeStall() {
    if (state.epoch().number() != stalledInEpoch) {
      stalledInEpoch = state.epoch().number();
      isPlanned = false;
      calledOff = 0;
      beganAtMillis = workingState.millis();
      drainMillis = 0;
      stalled =
          state.all(RunningStage.class).stream()
              .filter(stage -> !stage.plan().runsAsTasks())
              .map(RunningStage::id)
              .collect(Collectors.toSet());
    } else if (!stalled.isEmpty()
        && state.all(RunningStage.class).stream()
            .filter(stage -> stalled.contains(stage.id()))
            .allMatch(
                stage -> phaseOf(stage).filter(phase -> phase != Phase.RECOVERING).isPresent())) {
      stalled = Set.of();
      long stallMillis = workingState.millis() - beganAtMillis;
      lastStallMillis = isPlanned ? stallMillis : lastStallMillis;
      workingState.logAfterCommit(
          "the stages stood still for %d ms, of which %d came before epoch %d"
              .formatted(stallMillis, drainMillis, stalledInEpoch));
    }
  }

  private List<Long> stagesIn(Phase phase) {
    return state.all(RunningStage.class).stream()
        .filter(stage -> phaseOf(stage).equals(Optional.of(phase)))
        .map(RunningStage::id)
        .toList();
  }

  /** In this epoch, if a wave has shown it. */
  Optional<Phase> phaseOf(RunningStage stage) {
    return context
        .progress()
        .apply(stage.id())
        .filter(seen -> seen.epoch() == state.epoch().number())
        .map(StageProgress::phase);
  }
}
