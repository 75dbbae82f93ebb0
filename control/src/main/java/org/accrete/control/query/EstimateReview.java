package org.accrete.control.query;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Step;
import org.accrete.runtime.port.StageProgress;

/**
 * Asks the planner, while a recursion runs on, whether the sizes that its relations have reached
 * favour another join order. It asks each time that the joins have doubled, and no more once the
 * recursion has been planned again. So a recursion starts again at most once for this reason.
 */
final class EstimateReview {
  private long reviewedStage = -1;
  private long reviewedJoins;
  private Map<String, Long> rows = Map.of();
  private Future<Boolean> verdict = CompletableFuture.completedFuture(false);

  /** Only a join of two growing relations has an order that their sizes could change. */
  boolean isDue(
      RunningStage stage, StageProgress progress, SealedWork work, PlannerThresholds thresholds) {
    long earlierJoins = stage.id() == reviewedStage ? reviewedJoins : 0;
    return verdict.isDone()
        && sizesToReplanWith(stage).isEmpty()
        && progress.joined() > Math.max(thresholds.largeRows(), 2 * earlierJoins)
        && stage.plan().stores().stream()
            .noneMatch(store -> work.observedRows().containsKey(store.name()))
        && stage.plan().pipelines().stream()
            .flatMap(pipeline -> pipeline.steps().stream())
            .anyMatch(Step.ProbeStore.class::isInstance);
  }

  void start(
      RunningStage stage,
      StageProgress progress,
      Function<Map<String, Long>, Future<Boolean>> planner) {
    Map<String, Long> observed = new TreeMap<>();
    for (int store = 0; store < progress.rowsByStore().size(); store++) {
      observed.merge(
          stage.plan().stores().get(store).name(), progress.rowsByStore().get(store), Math::max);
    }
    reviewedStage = stage.id();
    reviewedJoins = progress.joined();
    rows = observed;
    verdict = planner.apply(observed);
  }

  /** Empty unless the planner has answered that this stage should be given up. */
  Optional<Map<String, Long>> sizesToReplanWith(RunningStage stage) {
    return stage.id() == reviewedStage
            && verdict.state() == Future.State.SUCCESS
            && verdict.resultNow()
        ? Optional.of(rows)
        : Optional.empty();
  }
}
