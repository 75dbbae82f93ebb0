package org.accrete.server.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.Logger;
import org.accrete.core.env.NodeId;

/**
 * Keeps a coordinator that has just opened its log from acting on what it may have forgotten. That
 * may include who the coordinators are, so it judges each request by its sender's configuration.
 */
final class RestartGuard {
  private static final Logger LOG = Logger.getLogger(RestartGuard.class.getName());

  private final long openingId = ThreadLocalRandom.current().nextLong();
  private final NodeId self;
  private final Map<NodeId, Long> terms = new HashMap<>();
  private volatile List<NodeId> wantedWitnesses = List.of();
  private volatile boolean proven;

  RestartGuard(NodeId self) {
    this.self = self;
  }

  long openingId() {
    return openingId;
  }

  boolean proven() {
    return proven;
  }

  /** The log has delivered an entry that names this opening of it, or another. */
  void admit(long admitted) {
    if (admitted == openingId && !proven) {
      proven = true;
      LOG.info("caught up with the coordinators' log, and voting");
    }
  }

  /**
   * Notes another coordinator's term, from an answer to a question asked since the log was opened.
   */
  synchronized void witness(NodeId other, long term) {
    terms.putIfAbsent(other, term);
  }

  /** Those whose terms are still to be heard, by the last request that had to wait. */
  List<NodeId> wantedWitnesses() {
    return proven ? List.of() : wantedWitnesses;
  }

  synchronized boolean witnessed(VoterConfiguration configuration) {
    boolean enough = proven || configuration.areEnoughWitnesses(self, terms.keySet());
    if (!enough && configuration.contains(self)) {
      wantedWitnesses = configuration.all();
    }
    return enough;
  }

  /** Whether a leader or candidate of this term is no older than any that was known before. */
  synchronized boolean mayFollow(long term, VoterConfiguration senders) {
    return witnessed(senders)
        && senders.all().stream().allMatch(other -> terms.getOrDefault(other, 0L) <= term);
  }
}
