package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.History;

/** Whatever state a node is in, it tells the impostor, whose token is forged, only to go away. */
final class TokensAreRequired implements Promise {
  private static final int NO_ANSWER = 0;
  private static final int UNAUTHENTICATED = 401;

  @Override
  public Stream<String> breaches(History history) {
    return history
        .all(Exchange.class)
        .filter(exchange -> exchange.analyst().equals("impostor"))
        .filter(exchange -> exchange.status() != NO_ANSWER && exchange.status() != UNAUTHENTICATED)
        .map(exchange -> "a forged token was not turned away: " + exchange);
  }
}
