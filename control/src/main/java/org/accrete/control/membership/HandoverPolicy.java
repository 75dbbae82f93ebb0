package org.accrete.control.membership;

/**
 * Weighs what a handover gains against what it costs, both in milliseconds of the running stages.
 *
 * <p>It gains a fraction of the time for which the placement would otherwise stay uneven. That time
 * is unknown, so whatever has lasted for a while is expected to last as long again. It costs a
 * rewind, which is expected to take as long as that of the last handover did, and at least as long
 * as the generations that it undoes. On busy machines those take many seconds.
 */
final class HandoverPolicy {
  /** New owners also have to open their files, and their caches are cold. */
  private static final long CHEAPEST_EPOCH_MILLIS = 3_000;

  /**
   * Later queries gain too, so after this long a handover is worth {@link #OVERDUE_GAIN_MILLIS}.
   */
  private static final long OVERDUE_MILLIS = 60_000;

  private static final long OVERDUE_GAIN_MILLIS = 30_000;

  /** In a run of faults the stages never catch up, and a handover's own cost cannot be timed. */
  private static final long UNTIMED_EPOCH_MILLIS = 10_000;

  /** The one in which facts are firing, and the one that is draining or being saved. */
  private static final int REWOUND_GENERATIONS = 2;

  private long nowMillis;
  private long waitingSinceMillis;
  private long handedOverAtMillis = Long.MIN_VALUE;
  private double gainRate;
  private double foregoneMillis;
  private long lastCostMillis;
  private long generationMillis;
  private boolean recovering;
  private boolean timingLastHandover;
  private boolean behindSinceHandover;

  /** Lets time pass, in which some stage was recovering from an epoch or none was. */
  void advanceTo(long millis, boolean anyRecovering) {
    foregoneMillis += gainRate * (millis - nowMillis);
    recovering = anyRecovering;
    timingLastHandover &= recovering;
    behindSinceHandover &= recovering;
    if (timingLastHandover) {
      lastCostMillis = millis - handedOverAtMillis;
    }
    nowMillis = millis;
  }

  void beginWaiting(long millis) {
    nowMillis = millis;
    waitingSinceMillis = millis;
    foregoneMillis = 0;
  }

  void handedOver() {
    handedOverAtMillis = nowMillis;
    behindSinceHandover = true;
    // Among other rewinds, its own cannot be timed.
    timingLastHandover = !recovering;
    lastCostMillis = recovering ? lastCostMillis : 0;
    beginWaiting(nowMillis);
  }

  /** A node that the last handover left without work has waited already, so it waits less now. */
  void leftANodeIdle() {
    waitingSinceMillis -= OVERDUE_MILLIS / 2;
  }

  /** What the stages redo from now on is not the last handover's doing. */
  void membersChanged() {
    timingLastHandover = false;
  }

  void setGenerationMillis(long millis) {
    generationMillis = millis;
  }

  /** The even placement would save this fraction of the stages' time. */
  void setGainRate(double fraction) {
    gainRate = fraction;
  }

  /**
   * What a handover that leaves nothing to wait for gains until the stages end, or the next fault
   * undoes it.
   */
  double gainOfAll(long oldestStartMillis) {
    long horizonMillis = nowMillis - Math.max(oldestStartMillis, handedOverAtMillis);
    return Math.max(gainRate * horizonMillis, gainOfSome(1));
  }

  /**
   * What it gains to take this share of the gain now, and not wait for something more. That is
   * bounded, since it is also how much of a stage's work a handover may undo.
   */
  double gainOfSome(double share) {
    boolean overdue = nowMillis - waitingSinceMillis >= OVERDUE_MILLIS;
    return overdue ? OVERDUE_GAIN_MILLIS : Math.min(share * foregoneMillis, OVERDUE_GAIN_MILLIS);
  }

  /** For stages that have checkpoints at the new owners. An overdue handover always pays for it. */
  double costOfAnEpoch() {
    long leastMillis = behindSinceHandover ? UNTIMED_EPOCH_MILLIS : CHEAPEST_EPOCH_MILLIS;
    long expectedMillis = Math.max(lastCostMillis, REWOUND_GENERATIONS * generationMillis);
    return Math.clamp(expectedMillis, leastMillis, OVERDUE_GAIN_MILLIS);
  }
}
