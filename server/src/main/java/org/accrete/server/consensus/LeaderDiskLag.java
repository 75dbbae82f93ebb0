package org.accrete.server.consensus;

/**
 * How long the leader's disk has been behind this follower's. Ratis commits nothing that the leader
 * has not synced itself, so a leader whose disk is backed up holds up the cluster while answering
 * every heartbeat. If all disks are slow nobody is ahead, and another leader would do no better.
 */
final class LeaderDiskLag {
  private long term = -1;
  private long awaitedIndex;
  private long sinceNanos;

  /** Takes the latest statuses, and returns for how long the leader has lacked an entry. */
  long observe(CoordinatorStatus leader, CoordinatorStatus own, long nowNanos) {
    if (leader.term() != term || leader.syncedIndex() >= awaitedIndex) {
      term = leader.term();
      awaitedIndex = own.syncedIndex();
      sinceNanos = nowNanos;
    }
    return nowNanos - sinceNanos;
  }
}
