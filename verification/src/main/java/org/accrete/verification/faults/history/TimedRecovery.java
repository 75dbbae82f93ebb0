package org.accrete.verification.faults.history;

import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;

/**
 * A recovery that a query listed when it ended. By the clients' clock, it began between {@code
 * earliest} and {@code latest}.
 */
public record TimedRecovery(
    QueryHistory query, QueryStatus.Recovery recovery, long earliest, long latest) {
  /** The longest that the cluster may take to notice a fault. */
  private static final long NOTICE_MILLIS = 15_000;

  static Stream<TimedRecovery> of(QueryHistory query) {
    return query.ending().stream()
        .flatMap(ending -> ending.value().recoveries().stream())
        .map(recovery -> {
          // The submission took effect between the asking and the first status.
          long offset = Math.round(recovery.atSeconds() * 1000);
          long accepted = query.statuses().getFirst().answered();
          return new TimedRecovery(query, recovery, query.asked().at() + offset, accepted + offset);
        });
  }

  public long lostMillis() {
    return Math.round(recovery.lostSeconds() * 1000);
  }

  public boolean mayFollow(Fault fault) {
    return fault.overlaps(earliest - NOTICE_MILLIS, latest);
  }
}
