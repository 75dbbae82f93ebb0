package org.accrete.cluster.transport;

import org.accrete.base.world.Network.Traffic;

/** Traffic that shares a connection. No frame waits behind those of another lane. */
enum Lane {
  URGENT(4000),
  /** Kept apart from copies, since a deep query pays any wait once for each of its hops. */
  FACTS(8000),
  COPIES(8000);

  /**
   * How long data may go unacknowledged. TCP doubles its wait after each loss, so a connection that
   * sat out a long partition would stay silent for as long again. We give it up and dial afresh.
   */
  final int silenceMillis;

  Lane(int silenceMillis) {
    this.silenceMillis = silenceMillis;
  }

  static Lane of(Traffic traffic) {
    if (traffic.urgent()) {
      return URGENT;
    }
    return traffic == Traffic.FACTS || traffic == Traffic.RELAYED ? FACTS : COPIES;
  }
}
