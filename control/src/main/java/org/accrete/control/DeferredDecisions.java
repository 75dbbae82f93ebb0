package org.accrete.control;

import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Rewind;
import org.accrete.language.plan.Fault;

/** Carries the engine's decisions from its threads to whoever leads on this node. */
record DeferredDecisions(Consumer<Consumer<Decisions>> leader) implements Decisions {
  @Override
  public void rewind(long stage, Rewind rewind) {
    leader.accept(decisions -> decisions.rewind(stage, rewind));
  }

  @Override
  public void sealed(long stage, long epoch, Map<Integer, Written> stores, Set<Fault> faults) {
    leader.accept(decisions -> decisions.sealed(stage, epoch, stores, faults));
  }

  @Override
  public void snapshotTaken(long stage, long epoch, long firstTable, Map<Integer, Written> stores) {
    leader.accept(decisions -> decisions.snapshotTaken(stage, epoch, firstTable, stores));
  }

  @Override
  public void snapshotRefused(long stage, long epoch, long firstTable, String reason) {
    leader.accept(decisions -> decisions.snapshotRefused(stage, epoch, firstTable, reason));
  }

  @Override
  public void failed(long stage, long epoch, String reason) {
    leader.accept(decisions -> decisions.failed(stage, epoch, reason));
  }

  @Override
  public void stuck(long stage, long epoch) {
    leader.accept(decisions -> decisions.stuck(stage, epoch));
  }
}
