package org.accrete.control.api;

import java.time.Duration;

/**
 * A moment on one leader's clock, which means nothing to another leader.
 *
 * @param term names that leader's term
 */
public record Ticket(long term, long nanos) {
  public Ticket earlierBy(Duration time) {
    return new Ticket(term, nanos - time.toNanos());
  }
}
