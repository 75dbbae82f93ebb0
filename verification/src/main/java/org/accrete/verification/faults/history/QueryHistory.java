package org.accrete.verification.faults.history;

import java.util.List;
import java.util.Optional;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Asked;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Event.Read;

/**
 * All that is known of one query.
 *
 * @param statuses in the order in which they arrived
 * @param reads in the order in which they ended
 */
public record QueryHistory(Asked asked, List<TimedReply<QueryStatus>> statuses, List<Read> reads) {
  public String name() {
    return asked.name();
  }

  /** A query is named ANALYST-NUMBER-KIND.dl. */
  public String kind() {
    return name().replaceAll("^\\w+-\\d+-|\\.dl$", "");
  }

  /** When it was asked for, or last seen waiting for its first turn. */
  public long started() {
    return statuses.stream()
        .takeWhile(seen -> seen.value().state() == QueryState.QUEUED)
        .mapToLong(TimedReply::sent)
        .reduce(asked.at(), Math::max);
  }

  /** The first status that showed it ended. */
  public Optional<TimedReply<QueryStatus>> ending() {
    return statuses.stream().filter(seen -> seen.value().state().ended()).findFirst();
  }

  /** When it was first seen ended; never, if it was not. */
  public long ended() {
    return ending().map(TimedReply::answered).orElse(Long.MAX_VALUE);
  }

  public boolean endedAs(QueryState state) {
    return ending().filter(seen -> seen.value().state() == state).isPresent();
  }

  public List<Read> snapshots() {
    return reads.stream().filter(read -> read.snapshot() != null).toList();
  }

  /** Whether the request's path is this query's, followed by the given part. */
  public boolean isTargetOf(Exchange exchange, String part) {
    return !statuses.isEmpty()
        && exchange.target().startsWith("queries/" + statuses.getFirst().value().id() + part);
  }
}
