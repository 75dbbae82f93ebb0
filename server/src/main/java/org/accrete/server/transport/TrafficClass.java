package org.accrete.server.transport;

import java.time.Duration;
import org.accrete.core.env.Network.Traffic;

/** Traffic that shares a connection. No frame waits behind those of another lane. */
enum TrafficClass {
  URGENT(4000),
  /** Kept apart from copies, since a deep query pays any wait once for each of its hops. */
  FACTS(8000),
  COPIES(8000),

  /** Kept apart from facts, since a small query pays any wait once for each of its round trips. */
  SMALL_QUERIES(4000);

  private static final long URGENT_IDLE_NANOS = 2_000_000_000;

  /** Every pass of a query pulls from all nodes, and their links should outlast a scan between. */
  private static final int IDLE_TIMES_OF_COPIES = 4;

  /**
   * How long data may go unacknowledged. TCP doubles its wait after each loss, so a connection that
   * sat out a long partition would stay silent for as long again. We give it up and dial afresh.
   */
  final int silenceMillis;

  TrafficClass(int silenceMillis) {
    this.silenceMillis = silenceMillis;
  }

  /**
   * How long a link to a non-neighbour may stay idle. Urgent frames are all sent again until they
   * are answered, so that lane need not wait to be sure of them, and a coordinator has many such
   * links.
   */
  long idleNanos(Duration longest) {
    return switch (this) {
      case URGENT -> Math.min(URGENT_IDLE_NANOS, longest.toNanos());
      case COPIES -> IDLE_TIMES_OF_COPIES * longest.toNanos();
      case FACTS, SMALL_QUERIES -> longest.toNanos();
    };
  }

  /** Whether taking one of its frames may mean waiting for a disk. */
  boolean mayWait() {
    return this == FACTS;
  }

  static TrafficClass of(Traffic traffic) {
    if (traffic == Traffic.SMALL_QUERIES) {
      return SMALL_QUERIES;
    } else if (traffic.urgent()) {
      return URGENT;
    }
    return traffic.travelsWithFacts() ? FACTS : COPIES;
  }
}
