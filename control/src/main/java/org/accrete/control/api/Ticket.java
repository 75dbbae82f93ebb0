package org.accrete.control.api;

import java.time.Duration;

/**
 * Dates a request by one leader's clock, which means nothing to another leader.
 *
 * @param term names that leader's term
 * @param issuedNanos the request's client was still connected after this
 * @param sentNanos the client had not yet sent the request elsewhere
 */
public record Ticket(long term, long issuedNanos, long sentNanos) {
  /** For a request that had been waiting for so long. */
  public Ticket earlierBy(Duration time) {
    return new Ticket(term, issuedNanos, sentNanos - time.toNanos());
  }
}
