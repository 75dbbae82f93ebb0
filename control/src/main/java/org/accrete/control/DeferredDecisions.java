package org.accrete.control;

import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.core.plan.EvaluationError;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageFailure;

/** Carries the engine's decisions from its threads to whoever leads on this node. */
record DeferredDecisions(Consumer<Consumer<StageDecisions>> leader) implements StageDecisions {
  @Override
  public void rewind(long stage, Rewind rewind, Map<Integer, Integer> staleCovers) {
    leader.accept(decisions -> decisions.rewind(stage, rewind, staleCovers));
  }

  @Override
  public void sealed(
      long stage, long epoch, Map<Integer, WrittenTable> stores, Set<EvaluationError> errors) {
    leader.accept(decisions -> decisions.sealed(stage, epoch, stores, errors));
  }

  @Override
  public void snapshotTaken(
      long stage, long epoch, long firstTable, Map<Integer, WrittenTable> stores) {
    leader.accept(decisions -> decisions.snapshotTaken(stage, epoch, firstTable, stores));
  }

  @Override
  public void snapshotRefused(long stage, long epoch, long firstTable, String reason) {
    leader.accept(decisions -> decisions.snapshotRefused(stage, epoch, firstTable, reason));
  }

  @Override
  public void failed(long stage, long epoch, StageFailure failure) {
    leader.accept(decisions -> decisions.failed(stage, epoch, failure));
  }

  @Override
  public void stuck(long stage, long epoch) {
    leader.accept(decisions -> decisions.stuck(stage, epoch));
  }
}
