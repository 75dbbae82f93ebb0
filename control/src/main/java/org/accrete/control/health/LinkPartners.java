package org.accrete.control.health;

import java.util.HashMap;
import java.util.Map;
import org.accrete.core.env.NodeId;

/**
 * Lets only one suspect at a time test its link against a peer that it waits for. A peer with a
 * backlog makes suspects of all who wait for it, and their tests would add to that backlog.
 */
final class LinkPartners {

  private record Use(NodeId suspect, long atNanos) {}

  private final long restNanos;
  private final Map<NodeId, Use> uses = new HashMap<>();

  /** After one suspect's last test, a partner is spared any other's for {@code restNanos}. */
  LinkPartners(long restNanos) {
    this.restNanos = restNanos;
  }

  /** Says whether the suspect may test against the partner now. It is then taken to do so. */
  boolean take(NodeId partner, NodeId suspect, long now) {
    Use last = uses.get(partner);
    if (last != null && !last.suspect().equals(suspect) && now - last.atNanos() <= restNanos) {
      return false;
    }
    uses.put(partner, new Use(suspect, now));
    return true;
  }
}
