package org.accrete.control.query;

import java.util.Optional;
import org.accrete.control.state.RunningStage;
import org.accrete.runtime.port.StageProgress;

/**
 * Estimates how much longer a stage will fire, from the rate at which its pending rows have fallen
 * since they were most. A recursion makes more as it goes, so nothing can be said of one.
 */
final class RemainingTimeEstimator {
  private static final long LEAST_MILLIS = 1_000;

  private long stage = -1;
  private long epoch;
  private long mostPending;
  private long mostAtMillis;
  private Optional<Double> seconds = Optional.empty();

  void observe(RunningStage running, StageProgress progress, long nowMillis) {
    if (running.id() != stage || progress.epoch() != epoch || progress.pending() >= mostPending) {
      stage = running.id();
      epoch = progress.epoch();
      mostPending = progress.pending();
      mostAtMillis = nowMillis;
    }
    long millis = nowMillis - mostAtMillis;
    seconds =
        millis < LEAST_MILLIS || progress.pending() == 0 || running.plan().recursive()
            ? Optional.empty()
            : Optional.of(millis / 1e3 * progress.pending() / (mostPending - progress.pending()));
  }

  Optional<Double> secondsOf(RunningStage running) {
    return seconds.filter(_ -> running.id() == stage);
  }
}
