package org.accrete.control.membership;

/**
 * Spaces the epochs that broken links ask for. Each epoch gives every sender fresh credit, so if
 * links break because they are full, answering at once keeps them so. Waiting lets them drain.
 */
final class EpochBackoff {
  private static final int FREE_IN_A_ROW = 3;
  private static final long FIRST_WAIT_MILLIS = 250;
  private static final int MOST_DOUBLINGS = 4;

  /** A break that comes later than this after the last epoch was not caused by it. */
  private static final long UNRELATED_MILLIS = 2_000;

  private int inARow;
  private long lastMillis;

  /** Whether an epoch may start now for a link that broke then. If so, it is taken to start. */
  boolean allows(long brokeMillis, long nowMillis) {
    int before = brokeMillis - lastMillis > UNRELATED_MILLIS ? 0 : inARow;
    long waitMillis =
        before < FREE_IN_A_ROW
            ? 0
            : FIRST_WAIT_MILLIS << Math.min(before - FREE_IN_A_ROW, MOST_DOUBLINGS);
    if (nowMillis - brokeMillis < waitMillis) {
      return false;
    }
    inARow = before + 1;
    lastMillis = nowMillis;
    return true;
  }
}
