package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.TimedReply;

/**
 * A query fails only by its own fault, a partition or a full disk, and is cancelled only if its
 * analyst asked. One that stalls or fails says why. Nothing excuses an internal exception.
 */
final class FailsOnlyWithCause implements Promise {
  static final Pattern INTERNAL = Pattern.compile("internal error|\\w(Exception|Error)\\b");

  private static final Pattern NO_ROOM =
      Pattern.compile("(?i)no space left|disks?\\b.*\\b(is|are) (full|too small)");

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

  @Override
  public Stream<String> excuses(History history) {
    return history.queries().stream()
        .filter(query -> query.endedAs(QueryState.FAILED))
        .flatMap(query -> {
          String reason = reasonOf(query.ending().orElseThrow().value());
          return !isExpected(query, reason) && isExcused(history, query, reason)
              ? Stream.of(query.name() + " failed: " + reason)
              : Stream.empty();
        });
  }

  /**
   * Whether work that began and failed at these times may give this message through no fault of its
   * own. The fault must have been noticeable, and in force during the work's last minute.
   */
  static boolean isExcused(History history, long begun, long failed, String message) {
    return !INTERNAL.matcher(message).find()
        && history.faultsDuring(Math.max(begun, failed - ExplainedTime.MINUTE), failed).stream()
            .filter(Fault::isNoticeable)
            .anyMatch(fault ->
                fault.kind() == Fault.Kind.PARTITION
                    || (fault.kind() == Fault.Kind.FULL_DISK && NO_ROOM.matcher(message).find()));
  }

  private static boolean isExcused(History history, QueryHistory query, String reason) {
    return isExcused(history, query.asked().at(), query.ending().orElseThrow().answered(), reason);
  }

  static boolean isExpected(QueryHistory query, String reason) {
    String expected = query.asked().expected().failure();
    return expected != null
        && Pattern.compile(expected).matcher(reason).find()
        && !INTERNAL.matcher(reason).find();
  }

  private static String reasonOf(QueryStatus status) {
    return Objects.requireNonNullElse(status.reason(), "");
  }

  private static boolean hasCause(
      History history, QueryHistory query, QueryStatus status, List<Exchange> cancels) {
    String reason = reasonOf(status);
    return switch (status.state()) {
      case QUEUED, RUNNING, RECOVERING, COMPLETE -> true;
      case STALLED -> !reason.isBlank() && !INTERNAL.matcher(reason).find();
      case CANCELLED ->
          cancels.stream()
              .filter(cancel -> cancel.analyst().equals(query.asked().analyst()))
              .anyMatch(cancel -> query.isTargetOf(cancel, "/cancel"));
      case FAILED ->
          !reason.isBlank() && (isExpected(query, reason) || isExcused(history, query, reason));
    };
  }
}
