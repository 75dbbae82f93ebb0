package org.accrete.core.query;

/** Where a query is in its life. */
public enum QueryState {
  QUEUED,
  RUNNING,
  RECOVERING,
  STALLED,
  COMPLETE,
  FAILED,
  CANCELLED;

  /** Whether the state can no longer change. */
  public boolean ended() {
    return this == COMPLETE || this == FAILED || this == CANCELLED;
  }
}
