package org.accrete.control.query;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;

/**
 * Estimates how much longer a stage will fire, and then how much longer it will seal, from the
 * recent rate at which its pending rows or its unsealed partitions have fallen. Each pipeline has a
 * rate of its own, so there is no estimate until every scan has begun. A deep recursion makes more
 * work as it goes, so nothing can be said of one until it seals.
 */
final class RemainingTimeEstimator {
  private static final long SAMPLE_MILLIS = 1_000;
  private static final int MOST_SAMPLES = 10;

  /** Samples are comparable only within one of these. */
  private record Period(long stage, long epoch, StageProgress.Phase phase, boolean scansWait) {}

  private record Sample(long atMillis, long left) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private Period period = new Period(-1, 0, StageProgress.Phase.RECOVERING, false);
  private Optional<Double> seconds = Optional.empty();

  void observe(RunningStage running, StageProgress progress, long nowMillis) {
    boolean sealing = progress.phase() == StageProgress.Phase.SEALING;
    Sample now = new Sample(nowMillis, sealing ? progress.unsealed() : progress.pending());
    boolean scansWait = !sealing && hasWaitingScan(running.plan(), progress.pipelines());
    Period current = new Period(running.id(), progress.epoch(), progress.phase(), scansWait);
    if (!current.equals(period) || now.left > samples.getFirst().left) {
      period = current;
      samples.clear();
    }
    if (samples.isEmpty() || nowMillis - samples.getLast().atMillis >= SAMPLE_MILLIS) {
      samples.addLast(now);
    }
    if (samples.size() > MOST_SAMPLES) {
      samples.removeFirst();
    }
    boolean isDeep = running.plan().depth() == StagePlan.Depth.DEEP;
    seconds =
        scansWait || (isDeep && !sealing) ? Optional.empty() : extrapolate(samples.getFirst(), now);
  }

  Optional<Double> secondsOf(RunningStage running) {
    return seconds.filter(_ -> running.id() == period.stage);
  }

  private static boolean hasWaitingScan(StagePlan plan, List<PipelineStats> done) {
    return IntStream.range(0, done.size())
        .anyMatch(at ->
            done.get(at).nanos() == 0
                && plan.pipelines().get(at).source() instanceof Source.Scan scan
                && plan.inputs().stream()
                    .anyMatch(
                        table -> table.id() == scan.table() && table.statistics().rows() > 0));
  }

  private static Optional<Double> extrapolate(Sample then, Sample now) {
    long millis = now.atMillis - then.atMillis;
    return millis < SAMPLE_MILLIS || now.left == 0 || now.left >= then.left
        ? Optional.empty()
        : Optional.of(millis / 1e3 * now.left / (then.left - now.left));
  }
}
