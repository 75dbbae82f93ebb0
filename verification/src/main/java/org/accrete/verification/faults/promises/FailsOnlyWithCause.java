package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/**
 * A query fails only by its own fault, a partition or a full disk, and is cancelled only if its
 * analyst asked. One that stalls or fails says why.
 */
final class FailsOnlyWithCause implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<Exchange> cancels =
        history.all(Exchange.class).filter(each -> each.target().endsWith("/cancel")).toList();
    return history.queries().stream()
        .flatMap(query ->
            query.statuses().stream()
                .map(TimedReply::value)
                .filter(status -> !hasCause(history, query, status, cancels))
                .map(status -> query.name() + " is " + status.state() + ": " + status.reason())
                .limit(1));
  }

  /** Whether work in this span may fail with this message through no fault of its own. */
  static boolean isExcused(History history, long from, long to, String message) {
    return history.hadFault(from, to, Fault.Kind.PARTITION)
        || (history.hadFault(from, to, Fault.Kind.FULL_DISK)
            && message.matches("(?is).*(disk|space).*"));
  }

  private static boolean hasCause(
      History history, QueryHistory query, QueryStatus status, List<Exchange> cancels) {
    String reason = Objects.requireNonNullElse(status.reason(), "");
    String expected = query.asked().expected().failure();
    return switch (status.state()) {
      case QUEUED, RUNNING, RECOVERING, COMPLETE -> true;
      case STALLED -> !reason.isBlank();
      case CANCELLED ->
          cancels.stream()
              .filter(cancel -> cancel.analyst().equals(query.asked().analyst()))
              .anyMatch(cancel -> query.isTargetOf(cancel, "/cancel"));
      case FAILED -> {
        long ended = query.ending().orElseThrow().answered();
        yield !reason.isBlank()
            && ((expected != null && Pattern.compile(expected).matcher(reason).find())
                || isExcused(history, query.asked().at(), ended, reason));
      }
    };
  }
}
