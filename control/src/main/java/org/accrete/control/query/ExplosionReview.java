package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.worklist.SemijoinReduction;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;

/**
 * Asks the planner whether a join of finished relations, which has made far more rows than its
 * stage reads, should start again with a {@link SemijoinReduction}. That happens at most once for
 * each rule.
 *
 * <p>It rounds the rule's joins down to a power of two, and asks whenever that changes. So a new
 * leader asks at once what the last one asked, and gets the same answer. Joins that a fault has had
 * repeated count once.
 */
final class ExplosionReview {
  /** A join has exploded if it has dropped this many rows for each that the stage reads. */
  private static final long EXPLOSION = 4;

  /** So many joined rows may have led to each that was derived. */
  private static final long KEPT = 8;

  private final RepeatedJoins repeats = new RepeatedJoins();
  private final ReplanQuestion question = new ReplanQuestion();

  /** Asks if it is time to, and gives the joins to record once the answer is to start again. */
  Optional<Map<String, Long>> advance(
      RunningStage stage,
      StageProgress progress,
      SealedWork work,
      PlannerThresholds thresholds,
      Function<Map<String, Long>, Future<Boolean>> planner) {
    return question.advance(stage, work, () -> explodedJoins(stage, progress, thresholds), planner);
  }

  private Map<String, Long> explodedJoins(
      RunningStage stage, StageProgress progress, PlannerThresholds thresholds) {
    long read = stage.plan().inputs().stream().mapToLong(each -> each.statistics().rows()).sum();
    long many = Math.max(thresholds.largeRows(), EXPLOSION * read);
    if (progress.phase() != StageProgress.Phase.RUNNING) {
      return Map.of();
    }
    List<PipelineStats> counts = repeats.leaveOut(stage, progress);
    long total = counts.stream().mapToLong(PipelineStats::joined).sum();
    if (total <= many) {
      return Map.of();
    }
    Map<String, Long> byRule = new TreeMap<>();
    for (int at = 0; at < counts.size(); at++) {
      Pipeline pipeline = stage.plan().pipelines().get(at);
      if (!(pipeline.source() instanceof Source.Fired)) {
        byRule.merge(
            SemijoinReduction.observationOf(pipeline.rule()),
            counts.get(at).joined() - KEPT * counts.get(at).derived(),
            Long::sum);
      }
    }
    // The rest of the stage would be done again too.
    byRule.values().removeIf(joined -> 2 * joined <= total || Long.highestOneBit(joined) <= many);
    byRule.replaceAll((_, joined) -> Long.highestOneBit(joined));
    return byRule;
  }
}
