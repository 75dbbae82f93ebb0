package org.accrete.cluster.consensus;

import java.util.Comparator;

/**
 * What a coordinator says of itself when another asks, several times a second.
 *
 * @param life drawn at random each time that it opens its log
 * @param proven see {@link Quorums}
 * @param leaderless whether it finds its leader dead or silent
 */
record Standing(
    long life, boolean proven, long term, long lastTerm, long lastIndex, boolean leaderless) {

  static final Comparator<Standing> BY_LOG =
      Comparator.comparingLong(Standing::lastTerm).thenComparingLong(Standing::lastIndex);
}
