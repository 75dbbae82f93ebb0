package org.accrete.verification.faults.history;

import org.accrete.verification.faults.history.Event.Exchange;

/** Something that a node said, at some moment between the request and its answer. */
public record TimedReply<T>(Exchange exchange, T value) {
  public long sent() {
    return exchange.sent();
  }

  public long answered() {
    return exchange.answered();
  }

  /** Who said it and when, to find it in the record by. */
  public String where() {
    return "at " + exchange.node() + ", answered " + exchange.answered();
  }
}
