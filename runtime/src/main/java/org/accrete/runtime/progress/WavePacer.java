package org.accrete.runtime.progress;

/**
 * Spaces one stage's waves: closely while the stage is young, so that a lookup ends promptly, and
 * further apart as it ages and the cluster grows, so that watching stays cheap.
 */
final class WavePacer {
  private static final int AGE_PER_GAP = 100;
  private static final int AGE_PER_CROWDED_GAP = 16;
  private static final int LEAST_GAPS_PER_GREATEST = 8;
  private static final long FIRST_TIMEOUT_NANOS = 1_000_000_000L;
  private static final long LAST_TIMEOUT_NANOS = 16 * FIRST_TIMEOUT_NANOS;

  private final long leastGapNanos;
  private final long greatestGapNanos;
  private final long greatestCrowdedGapNanos;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;
  private long roundTripNanos;
  private boolean waveIsOut;
  private long sentNanos;
  private long nextNanos;

  WavePacer(long generationNanos, int members, long nowNanos) {
    leastGapNanos = generationNanos / 200 * (1 + members / 8);
    greatestGapNanos =
        Math.clamp(LEAST_GAPS_PER_GREATEST * leastGapNanos, generationNanos / 8, generationNanos);
    greatestCrowdedGapNanos = 3 * generationNanos;
    nextNanos = nowNanos;
  }

  long nanosToNext(long nowNanos) {
    return nextNanos - nowNanos;
  }

  /**
   * A wave that stays out too long is given up, and the next is allowed twice as long. On busy
   * machines every wave is slow, so each is also allowed three times as long as the last one took.
   */
  void sent(long nowNanos) {
    long allowedNanos = waveIsOut ? 2 * timeoutNanos : 3 * roundTripNanos;
    timeoutNanos = Math.clamp(allowedNanos, FIRST_TIMEOUT_NANOS, LAST_TIMEOUT_NANOS);
    waveIsOut = true;
    sentNanos = nowNanos;
    nextNanos = nowNanos + timeoutNanos;
  }

  /**
   * The more {@code stages} are running, the rarer each one's waves, or they would crowd it out.
   * Slow waves mean that some node is short of time, so then the stages take turns at having one
   * out, unless the wait would show in a stage of this age.
   */
  void returned(long ageNanos, int stages, long nowNanos) {
    waveIsOut = false;
    roundTripNanos = nowNanos - sentNanos;
    long gapNanos = Math.max(ageNanos / AGE_PER_GAP, leastGapNanos) * stages;
    long turnsNanos = (nowNanos - sentNanos) * (stages - 1);
    long bearableNanos = Math.min(ageNanos / AGE_PER_CROWDED_GAP, greatestCrowdedGapNanos);
    delay(
        nowNanos,
        Math.max(Math.min(gapNanos, greatestGapNanos), Math.min(turnsNanos, bearableNanos)));
  }

  void sendNow(long nowNanos) {
    delay(nowNanos, 0);
  }

  void delay(long nowNanos, long forNanos) {
    nextNanos = nowNanos + forNanos;
  }
}
