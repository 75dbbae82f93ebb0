package org.accrete.control.health;

import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;

/**
 * A frame that only measures a link. It is dealt with on the thread that receives it, or a busy
 * control agent would look like a slow link. Any may be lost.
 */
public sealed interface LinkCheck {
  /** Travels behind a link's data, so that its echo shows how long the data waits. */
  record Marker(Traffic lane, long sentNanos) implements LinkCheck {}

  /** The answer to a {@link Marker}. */
  record MarkerEcho(Marker marker) implements LinkCheck {}

  /** Fills a link that is being tested. */
  @SuppressWarnings("ArrayRecordComponent")
  record Filler(long test, boolean requested, byte[] bytes) implements LinkCheck {}

  /** Asks for one {@link Filler}. */
  record FillerRequest(long test) implements LinkCheck {}

  /** The answer to a {@link Filler} that was not requested. */
  record FillerReceipt(long test) implements LinkCheck {}

  default void sendTo(NodeId peer, Network network) {
    Traffic traffic =
        switch (this) {
          case Marker marker -> marker.lane();
          case Filler _ -> Traffic.LINK_CHECKS;
          default -> Traffic.URGENT_LINK_CHECKS;
        };
    network.send(peer, traffic, Codec.encode(LinkCheck.class, this));
  }
}
