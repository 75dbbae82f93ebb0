package org.accrete.control.query;

/** What evening out the placement after a query's last fault has cost it, and is not yet logged. */
final class HandoverCost {
  /** The query's whole history is logged again each time. */
  private static final long MOST_UNSAVED_MILLIS = 5_000;

  private static final long LEAST_SAVED_MILLIS = 500;

  private boolean accruing;
  private boolean paused;
  private long lastMillis;
  private double unsavedMillis;

  void begin(long nowMillis) {
    accruing = true;
    lastMillis = nowMillis;
  }

  void end() {
    accruing = false;
  }

  boolean isAccruing() {
    return accruing;
  }

  /** This fraction of the time since the last call, or since the stage began, was lost. */
  void accrue(long stageStartMillis, long nowMillis, double fraction) {
    unsavedMillis += fraction * (nowMillis - Math.max(lastMillis, stageStartMillis));
    lastMillis = nowMillis;
    paused = fraction == 0;
  }

  boolean isDueForSaving() {
    return !accruing || unsavedMillis >= (paused ? LEAST_SAVED_MILLIS : MOST_UNSAVED_MILLIS);
  }

  long take() {
    long millis = (long) Math.ceil(unsavedMillis);
    unsavedMillis = 0;
    return millis;
  }
}
