package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.History;

/** An analyst cannot cancel or drop another's work. The stranger tries, and owns nothing. */
final class WorkIsItsOwners implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history
        .all(Exchange.class)
        .filter(exchange -> exchange.analyst().equals("stranger") && exchange.status() == 200)
        .map(
            exchange -> "a stranger was allowed to " + exchange.method() + " " + exchange.target());
  }
}
