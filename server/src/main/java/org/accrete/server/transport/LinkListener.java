package org.accrete.server.transport;

import org.accrete.core.env.NodeId;

/** Hears about trouble with peers, and says how links are used. On any thread, without blocking. */
public interface LinkListener {
  /**
   * Frames sent to this peer before now may have been lost, or one of its facts could not be taken.
   * A call follows every loss but that of {@code PARTS} frames from a full queue.
   *
   * @param ofFacts whether the lane carries facts. Those are lost only if the link could not be
   *     resumed or its queue overflowed, and then only an epoch makes their loss good
   */
  void linkBroken(NodeId peer, boolean ofFacts);

  /** The peer's machine answered that nothing listens on its port, so its process is gone. */
  void peerRefused(NodeId peer);

  /** Whether a link to the peer should stay open while it is idle. */
  boolean isNeighbour(NodeId peer);

  /** Whether this node needs its processors for rows, so that packets must be few. */
  boolean limitsPackets();

  /** The longest that facts may be held back to share a packet; 0 in a cluster without relays. */
  long longestRestNanos();

  /** How long this node would like each peer to wait between small packets of facts. */
  long wantedRestNanos();
}
