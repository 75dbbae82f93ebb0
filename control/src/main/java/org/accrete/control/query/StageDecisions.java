package org.accrete.control.query;

import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.base.query.QueryState;
import org.accrete.control.state.Stage;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Rewind;
import org.accrete.language.plan.Fault;

/**
 * Commits what the engine has decided. The epoch is checked against the working state, which no
 * commit can overtake, so a decision from before a fault never takes effect after it.
 */
record StageDecisions(Stages stages, Runs runs, Snapshots snapshots, Consumer<Stage> onStuck)
    implements Decisions {

  @Override
  public void rewind(long id, Rewind rewind) {
    stages.current(id, rewind.epoch()).ifPresent(stage -> stages.rewind(stage, rewind));
  }

  @Override
  public void sealed(long id, long epoch, Map<Integer, Written> stores, Set<Fault> faults) {
    stages.current(id, epoch).ifPresent(stage -> stages.seal(run(stage), stage, stores, faults));
  }

  @Override
  public void snapshotTaken(long id, long epoch, long firstTable, Map<Integer, Written> stores) {
    stages.current(id, epoch).ifPresent(stage -> snapshots.taken(stage, firstTable, stores));
  }

  @Override
  public void snapshotRefused(long id, long epoch, long firstTable, String reason) {
    stages.current(id, epoch).ifPresent(stage -> snapshots.refused(stage, firstTable, reason));
  }

  @Override
  public void failed(long id, long epoch, String reason) {
    stages.current(id, epoch).ifPresent(stage -> runs.stop(run(stage), QueryState.FAILED, reason));
  }

  @Override
  public void stuck(long id, long epoch) {
    stages.current(id, epoch).ifPresent(onStuck);
  }

  private Run run(Stage stage) {
    return runs.find(stage.query()).orElseThrow();
  }
}
