package org.accrete.control.query;

import java.util.List;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.stage.StateEstimate;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.StageDecisions;

/** Plays a planner that changes its mind, and collects a stage's rows in place of merging them. */
public final class CopyingPlanner {
  private CopyingPlanner() {}

  public static void replace(StageDecisions leader, RunningStage stage) {
    StageDecisionHandler handler = (StageDecisionHandler) leader;
    ActiveQuery run = handler.queryScheduler().find(stage.query()).orElseThrow();
    PlanningContext context =
        handler
            .queryScheduler()
            .planningContext(
                run.compiled.resultNow(), run.submission.stored(), SealedWork.none(run.id()));
    StagePlan old = stage.plan();
    List<Store> stores = old.stores().stream().map(CopyingPlanner::collecting).toList();
    StagePlan plan =
        new StagePlan(old.title(), List.of(), stores, List.of(), old.depth(), old.recovery());
    handler.stages().abandon(run, "a copy is cheaper");
    handler
        .stages()
        .start(
            run, new NextAction.Run(plan, new StateEstimate(0, 0), List.of(), List.of()), context);
  }

  private static Store collecting(Store store) {
    return new Store(
        store.name(),
        store.readTypes(),
        Store.Merge.COLLECT,
        store.route(),
        List.of(),
        store.seal());
  }
}
