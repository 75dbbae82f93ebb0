package org.accrete.control.query;

import java.util.Optional;
import java.util.OptionalLong;
import org.accrete.control.state.RunningStage;
import org.accrete.runtime.port.StageProgress;

/**
 * The time for which a running stage waited for a silent node, before that node was evicted. A
 * recovery is timed from the fault, and so includes it. The survivors also count it among the time
 * that the rewind undid, since their generation stayed open.
 */
final class Silence {
  /** Workers count their time only up to the last wave, and the gaps between waves double. */
  private static final long LEAST_WAVE_GAP_MILLIS = 1_000;

  private final long stage;
  private final long epoch;
  private final long millis;
  private OptionalLong resumedAtMillis = OptionalLong.empty();

  private Silence(long stage, long epoch, long millis) {
    this.stage = stage;
    this.epoch = epoch;
    this.millis = millis;
  }

  /** Empty unless this leader's waves were keeping the stage's generations when the fault came. */
  static Optional<Silence> of(
      RunningStage stage, StageProgress seen, long epoch, long faultMillis, long nowMillis) {
    long millis =
        (nowMillis - Math.max(faultMillis, stage.startedAtMillis()) - LEAST_WAVE_GAP_MILLIS) / 2;
    return seen.epoch() == epoch && seen.generationNanos() > 0 && millis > 0
        ? Optional.of(new Silence(stage.id(), epoch, millis))
        : Optional.empty();
  }

  /** The one that the fault ended. */
  long epoch() {
    return epoch;
  }

  void observe(StageProgress seen, long nowMillis) {
    if (resumedAtMillis.isEmpty()
        && seen.epoch() > epoch
        && seen.phase() != StageProgress.Phase.RECOVERING) {
      resumedAtMillis = OptionalLong.of(nowMillis);
    }
  }

  /** When the stage had really made up for the fault, once its workers say that it has. */
  OptionalLong redoneAtMillis(RunningStage running, StageProgress seen, long nowMillis) {
    return running.id() == stage && seen.redoneEpoch() > epoch
        ? OptionalLong.of(Math.max(nowMillis - millis, resumedAtMillis.orElse(nowMillis)))
        : OptionalLong.empty();
  }
}
