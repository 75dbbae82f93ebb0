package org.accrete.server.consensus;

import java.util.Comparator;

/**
 * What a coordinator says of itself when another asks, several times a second.
 *
 * @param openingId drawn at random each time that it opens its log
 * @param witnessed whether it has heard enough terms to follow anyone
 * @param proven see {@link VoterConfiguration}
 * @param member whether its own log has made it a coordinator
 * @param syncedIndex the last entry that is safe on its disk
 * @param leaderless whether it knows no leader, or finds it dead, silent or in {@link
 *     LeaderDiskLag}
 */
record CoordinatorStatus(
    String host,
    long openingId,
    boolean witnessed,
    boolean proven,
    boolean member,
    long term,
    long lastTerm,
    long lastIndex,
    long syncedIndex,
    boolean leaderless,
    boolean leads) {

  static final Comparator<CoordinatorStatus> BY_LOG =
      Comparator.comparingLong(CoordinatorStatus::lastTerm)
          .thenComparingLong(CoordinatorStatus::lastIndex);
}
