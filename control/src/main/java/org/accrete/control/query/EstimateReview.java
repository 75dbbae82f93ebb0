package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Pipeline;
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

  /** Not unless most of the work so far is of the kind that another order might save. */
  boolean isDue(
      RunningStage stage, StageProgress progress, SealedWork work, PlannerThresholds thresholds) {
    long earlierJoins = stage.id() == reviewedStage ? reviewedJoins : 0;
    return verdict.isDone()
        && progress.phase() == StageProgress.Phase.RUNNING
        && sizesToReplanWith(stage).isEmpty()
        && progress.joined() > Math.max(thresholds.largeRows(), 2 * earlierJoins)
        && stage.plan().stores().stream()
            .noneMatch(store -> work.observedRows().containsKey(store.name()))
        && 2 * joinsOfNonLinearRules(stage, progress) > progress.joined();
  }

  /** Only a rule that joins growing relations has an order that their sizes could change. */
  private static long joinsOfNonLinearRules(RunningStage stage, StageProgress progress) {
    List<Pipeline> pipelines = stage.plan().pipelines();
    Set<Integer> rules =
        pipelines.stream()
            .filter(each -> each.steps().stream().anyMatch(Step.ProbeStore.class::isInstance))
            .map(Pipeline::rule)
            .collect(Collectors.toSet());
    return IntStream.range(0, progress.pipelines().size())
        .filter(at -> rules.contains(pipelines.get(at).rule()))
        .mapToLong(at -> progress.pipelines().get(at).joined())
        .sum();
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
