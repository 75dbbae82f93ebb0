package org.accrete.control.query;

import java.util.List;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.stage.StateEstimate;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.runtime.port.StageDecisions;

/** Plays a defect of the planner: a plan that drops the tables which the one before it sealed. */
public final class CirclingPlanner {
  private CirclingPlanner() {}

  /** The query has just sealed this stage. */
  public static void dropTables(StageDecisions leader, RunningStage stage, List<String> tables) {
    StageDecisionHandler handler = (StageDecisionHandler) leader;
    ActiveQuery run = handler.queryScheduler().find(stage.query()).orElseThrow();
    PlanningContext context =
        handler
            .queryScheduler()
            .planningContext(
                run.compiled.resultNow(), run.submission.stored(), SealedWork.none(run.id()));
    handler
        .stages()
        .start(
            run,
            new NextAction.Run(stage.plan(), new StateEstimate(0, 0), tables, List.of()),
            context);
    handler.stages().abandon(run, "the first plan is back");
  }
}
