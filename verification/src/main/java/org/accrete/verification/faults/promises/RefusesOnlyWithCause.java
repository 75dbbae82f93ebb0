package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.client.api.ErrorResponse;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Event.Refused;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;

/**
 * Clients ride out every fault: a data set that was acknowledged can be queried, and a query and
 * its answer can be read until they are dropped. Only new work may be refused, for a partition or a
 * full disk, and a snapshot of a query that has come to nothing. No reply shows an internal
 * exception, even if a repeat succeeds.
 */
final class RefusesOnlyWithCause implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return Stream.concat(
        history
            .all(Refused.class)
            .filter(refused -> !hasCause(history, refused))
            .map(Refused::toString),
        history
            .all(Exchange.class)
            .filter(RefusesOnlyWithCause::showsAnInternalError)
            .map(Exchange::toString));
  }

  private static boolean showsAnInternalError(Exchange exchange) {
    return exchange.status() >= 400 && FailsOnlyWithCause.INTERNAL.matcher(exchange.reply()).find();
  }

  @Override
  public Stream<String> excuses(History history) {
    return history
        .all(Refused.class)
        .filter(refused -> hasCause(history, refused) && isExcused(history, refused))
        .map(Refused::toString);
  }

  private static boolean isExcused(History history, Refused refused) {
    return refused.kind() == ErrorResponse.Kind.FAILED
        && FailsOnlyWithCause.isExcused(
            history, refused.begun(), refused.ended(), refused.message());
  }

  private static boolean hasCause(History history, Refused refused) {
    boolean excused = isExcused(history, refused);
    return switch (refused.action()) {
      case LOAD -> excused;
      case SUBMIT -> excused || failedAsItMust(history, refused);
      case SNAPSHOT ->
          excused
              || history
                  .query(refused.subject())
                  .filter(query -> hadComeToNothing(query, refused.ended()))
                  .isPresent();
      case FOLLOW, CANCEL, FETCH, DROP -> false;
    };
  }

  /** A program that is too costly to plan may be found out before it is accepted. */
  private static boolean failedAsItMust(History history, Refused refused) {
    return history
        .query(refused.subject())
        .filter(_ -> refused.message().contains("planning takes more memory"))
        .filter(query -> FailsOnlyWithCause.isExpected(query, refused.message()))
        .isPresent();
  }

  private static boolean hadComeToNothing(QueryHistory query, long time) {
    return (query.endedAs(QueryState.FAILED) || query.endedAs(QueryState.CANCELLED))
        && query.statuses().stream()
            .allMatch(seen -> seen.sent() <= time || seen.value().state().ended());
  }
}
