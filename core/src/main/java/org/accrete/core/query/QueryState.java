package org.accrete.core.query;

import org.accrete.core.wire.Tag;

/** Where a query is in its life. */
public enum QueryState {
  @Tag(1)
  QUEUED,
  @Tag(2)
  RUNNING,
  @Tag(3)
  RECOVERING,
  @Tag(4)
  STALLED,
  @Tag(5)
  COMPLETE,
  @Tag(6)
  FAILED,
  @Tag(7)
  CANCELLED;

  /** Whether the state can no longer change. */
  public boolean ended() {
    return this == COMPLETE || this == FAILED || this == CANCELLED;
  }
}
