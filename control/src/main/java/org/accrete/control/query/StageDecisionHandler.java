package org.accrete.control.query;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.control.membership.MembershipManager;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.query.QueryState;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageFailure;

/**
 * Commits what the engine has decided. The epoch is checked against the working state, which no
 * commit can overtake, so a decision from before a fault never takes effect after it.
 */
record StageDecisionHandler(
    StageLifecycle stages,
    PartRebuilder rebuilder,
    QueryScheduler queryScheduler,
    SnapshotManager snapshots,
    MembershipManager membership)
    implements StageDecisions {
  /**
   * A node gets its partitions back after a failover, so a bad disk would be met again and again.
   */
  private static final int DAMAGES_TO_EXCLUDE = 3;

  /** Only a node that the cluster cannot spare gets this far. */
  private static final int DAMAGES_TO_FAIL = 20;

  @Override
  public void rewind(long id, Rewind rewind, Map<Integer, Integer> staleCovers) {
    stages
        .current(id, rewind.epoch())
        .filter(stage -> stage.rewinds().getLast().epoch() < rewind.epoch())
        .filter(stage -> !membership.seeksCheckpoints(stage, staleCovers))
        .ifPresent(stage -> stages.rewind(stage, rewind));
    rebuilder.current(id, rewind.epoch()).ifPresent(stage -> rebuilder.rewind(stage, rewind));
  }

  @Override
  public void sealed(
      long id, long epoch, Map<Integer, WrittenTable> stores, Set<EvaluationError> errors) {
    attempt(id, epoch, stage -> stages.seal(run(stage), stage, stores, errors));
    rebuilder.current(id, epoch).ifPresent(rebuilder::finish);
  }

  @Override
  public void snapshotTaken(
      long id, long epoch, long firstTable, Map<Integer, WrittenTable> stores) {
    attempt(id, epoch, stage -> snapshots.taken(stage, firstTable, stores));
  }

  @Override
  public void snapshotRefused(long id, long epoch, long firstTable, String reason) {
    attempt(id, epoch, stage -> snapshots.refused(stage, firstTable, reason));
  }

  @Override
  public void failed(long id, long epoch, StageFailure failure) {
    stages.current(id, epoch).ifPresent(stage -> failed(run(stage), stage, failure));
    rebuilder.current(id, epoch).ifPresent(stage -> rebuildFailed(stage, failure));
  }

  /** A damaged or a full disk is dealt with as in any stage. */
  private void rebuildFailed(UncopiedStage stage, StageFailure failure) {
    RunningStage rebuild = stage.rebuild().orElseThrow();
    Optional<ActiveQuery> run = queryScheduler.find(rebuild.query());
    if (run.isPresent() && failure.endsWithEpoch()) {
      failed(run.get(), rebuild, failure);
    } else {
      rebuilder.giveUp(stage, failure.reason());
    }
  }

  private void failed(ActiveQuery run, RunningStage stage, StageFailure failure) {
    switch (failure.kind()) {
      case CORRUPT_INPUT -> damaged(run, failure);
      case DISK_FULL -> {
        if (queryScheduler.mayRecover(run, stage, failure.reason())) {
          membership.startEpoch(failure.reason());
        }
      }
      case FATAL, MEMORY_FULL -> queryScheduler.stop(run, QueryState.FAILED, failure.reason());
    }
  }

  private void damaged(ActiveQuery run, StageFailure failure) {
    int damages = run.damagesByNode.merge(failure.node(), 1, Integer::sum);
    if (damages >= DAMAGES_TO_FAIL) {
      queryScheduler.stop(
          run,
          QueryState.FAILED,
          "the disk of node %s keeps damaging data, and the cluster cannot spare that node (%s); replace the disk, or add hosts"
              .formatted(failure.node(), failure.reason()));
      return;
    }
    if (damages >= DAMAGES_TO_EXCLUDE) {
      membership.exclude(failure.node());
    }
    membership.failOver(failure.node(), failure.reason());
  }

  @Override
  public void stuck(long id, long epoch) {
    if (stages.current(id, epoch).isPresent() || rebuilder.current(id, epoch).isPresent()) {
      membership.startEpoch("a message was lost");
    }
  }

  private void attempt(long id, long epoch, Consumer<RunningStage> decision) {
    stages
        .current(id, epoch)
        .ifPresent(stage -> queryScheduler.attempt(run(stage), () -> decision.accept(stage)));
  }

  private ActiveQuery run(RunningStage stage) {
    return queryScheduler.find(stage.query()).orElseThrow();
  }
}
