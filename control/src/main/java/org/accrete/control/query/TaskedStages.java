package org.accrete.control.query;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.control.pass.PassManager;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.pass.PassGraph;
import org.accrete.runtime.port.StageDecisions;

/**
 * Ends the stages that run as tasks. One that cannot go on in that way begins again on the
 * exchange, which can save a long firing half way, and says what is wrong with a query that needs
 * too much.
 */
record TaskedStages(
    Catalogue state, PassManager passes, StageLifecycle stages, QueryScheduler queries) {

  /**
   * Among a few nodes the exchange is quicker, since a worker counts all its partitions together
   * and short stages are not copied. That ends once a node has about half a billion rows.
   */
  private static final int SMALL_CLUSTER_FACTOR = 32;

  /**
   * Tasks link every node to every other, whereas the exchange has relays. Where nodes are not
   * linked anyway, a link must carry about as many rows as could be handled while it is dialled.
   */
  private static final long ROWS_WORTH_A_LINK = 1 << 14;

  /**
   * The plan as it is to run. Tasks cost a few rounds of messages, which a small stage would feel.
   */
  static StagePlan choose(StagePlan plan, PlanningContext planned) {
    int factor = ClusterSize.isSmall(planned.nodes()) ? SMALL_CLUSTER_FACTOR : 1;
    long nodes = planned.nodes();
    long newLinks = nodes > ClusterSize.MOST_FULLY_MESHED ? nodes * nodes : 0;
    return plan.scannedRows() / factor >= planned.thresholds().taskRows()
            && plan.scannedRows() >= newLinks * ROWS_WORTH_A_LINK
            && PassGraph.fits(plan)
        ? plan.withRecovery(StagePlan.Recovery.REPEAT_TASKS)
        : plan;
  }

  void step() {
    for (RunningStage stage : state.all(RunningStage.class)) {
      if (stage.plan().runsAsTasks()) {
        ActiveQuery run = queries.find(stage.query()).orElseThrow();
        queries.attempt(run, () -> step(run, stage));
      }
    }
  }

  private void step(ActiveQuery run, RunningStage stage) {
    Optional<Map<Integer, StageDecisions.WrittenTable>> tables = passes.stages().tables(stage);
    if (tables.isPresent()) {
      stages.seal(run, stage, tables.get(), Set.of());
      passes.end(stage);
    } else {
      passes
          .stages()
          .failure(stage)
          .ifPresent(reason -> {
            stages.restartOnExchange(run, stage, reason);
            passes.end(stage);
          });
    }
  }
}
