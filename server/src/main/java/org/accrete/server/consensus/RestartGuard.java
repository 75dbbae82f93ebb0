package org.accrete.server.consensus;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.Logger;
import org.accrete.core.env.NodeId;

/** Keeps a coordinator that has just opened its log from acting on what it may have forgotten. */
final class RestartGuard {
  private static final Logger LOG = Logger.getLogger(RestartGuard.class.getName());

  private final long openingId = ThreadLocalRandom.current().nextLong();
  private final Quorums quorums;
  private final Set<NodeId> witnesses = new HashSet<>();
  private long highestTerm;
  private volatile boolean proven;

  RestartGuard(Quorums quorums) {
    this.quorums = quorums;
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
    if (!witnessed() && witnesses.add(other)) {
      highestTerm = Math.max(highestTerm, term);
    }
  }

  synchronized boolean witnessed() {
    return proven || witnesses.size() >= quorums.witnesses();
  }

  /** Whether a leader or candidate of this term is no older than any that was known before. */
  synchronized boolean mayFollow(long term) {
    return witnessed() && term >= highestTerm;
  }
}
