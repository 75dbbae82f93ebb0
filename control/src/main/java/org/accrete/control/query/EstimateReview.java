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
 *
 * <p>The numbers of joins at which it asks are fixed, so a change of leader adds no question.
 */
final class EstimateReview {
  private long reviewedStage = -1;
  private long reviewedJoins;
  private Map<String, Long> rows = Map.of();
  private Future<Boolean> verdict = CompletableFuture.completedFuture(false);

  /** The stage was running when this leader took over, and its joins are not known yet. */
  private boolean inherited;

  void inherit(RunningStage stage) {
    reviewedStage = stage.id();
    inherited = true;
  }

  /** Not unless most of the work so far is of the kind that another order might save. */
  boolean isDue(
      RunningStage stage, StageProgress progress, SealedWork work, PlannerThresholds thresholds) {
    if (inherited && stage.id() == reviewedStage) {
      reviewedJoins = progress.joined();
      inherited = reviewedJoins == 0;
    }
    long earlierJoins = stage.id() == reviewedStage ? reviewedJoins : 0;
    return verdict.isDone()
        && progress.phase() == StageProgress.Phase.RUNNING
        && sizesToReplanWith(stage).isEmpty()
        && progress.joined() > nextReview(earlierJoins, thresholds.largeRows())
        && stage.plan().stores().stream()
            .noneMatch(store -> work.observedRows().containsKey(store.name()))
        && 2 * joinsOfNonLinearRules(stage, progress) > progress.joined();
  }

  private static long nextReview(long earlierJoins, long first) {
    long joins = first;
    while (joins < earlierJoins) {
      joins = Math.max(1, 2 * joins);
    }
    return joins;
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
    inherited = false;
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
