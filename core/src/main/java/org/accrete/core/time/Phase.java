package org.accrete.core.time;

/**
 * A stretch of a query or a load, in milliseconds since that began.
 *
 * @param waitsFor what a node waits for in it, when the node itself knows no cause
 */
public record Phase(String title, long fromMillis, long toMillis, Activity waitsFor) {
  public Phase {
    if (toMillis < fromMillis || !waitsFor.isWaiting()) {
      throw new IllegalArgumentException("the phase " + title + " is malformed");
    }
  }

  public Phase(String title, long fromMillis, long toMillis) {
    this(title, fromMillis, toMillis, Activity.WAITING_FOR_WORK);
  }

  public long millis() {
    return toMillis - fromMillis;
  }
}
