package org.accrete.control.query;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.port.StageProgress;

/**
 * Estimates how much longer a stage will fire, and then how much longer it will seal, from the
 * recent rate at which its pending rows or its unsealed partitions have fallen. Older rates say
 * little, since each pipeline has its own. A deep recursion makes more work as it goes, so nothing
 * can be said of one until it seals.
 */
final class RemainingTimeEstimator {
  private static final long SAMPLE_MILLIS = 1_000;
  private static final int MOST_SAMPLES = 10;

  /** Samples are comparable only within one of these. */
  private record Period(long stage, long epoch, StageProgress.Phase phase) {}

  private record Sample(long atMillis, long left) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private Period period = new Period(-1, 0, StageProgress.Phase.RECOVERING);
  private Optional<Double> seconds = Optional.empty();

  void observe(RunningStage running, StageProgress progress, long nowMillis) {
    boolean sealing = progress.phase() == StageProgress.Phase.SEALING;
    Sample now = new Sample(nowMillis, sealing ? progress.unsealed() : progress.pending());
    Period current = new Period(running.id(), progress.epoch(), progress.phase());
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
    boolean isDeep = running.plan().recovery() == StagePlan.Recovery.CHECKPOINT;
    seconds = isDeep && !sealing ? Optional.empty() : extrapolate(samples.getFirst(), now);
  }

  Optional<Double> secondsOf(RunningStage running) {
    return seconds.filter(_ -> running.id() == period.stage);
  }

  private static Optional<Double> extrapolate(Sample then, Sample now) {
    long millis = now.atMillis - then.atMillis;
    return millis < SAMPLE_MILLIS || now.left == 0 || now.left >= then.left
        ? Optional.empty()
        : Optional.of(millis / 1e3 * now.left / (then.left - now.left));
  }
}
