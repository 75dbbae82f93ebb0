package org.accrete.verification.simulator;

/**
 * Everything that decides a simulation.
 *
 * @param calm whether to inject no faults, and spend the time on more varied programs instead
 * @param nodes 0 to let the seed choose a few
 */
public record Setup(long seed, boolean calm, int nodes) {
  public static Setup withFaults(long seed) {
    return new Setup(seed, false, 0);
  }

  public static Setup calm(long seed) {
    return new Setup(seed, true, 0);
  }

  /**
   * Every fourth seed with faults is a storm: one slow recursion, which is crashed again and again
   * while it recovers. The subtlest rules of recovery matter nowhere else.
   */
  public boolean isStorm() {
    return !calm && seed % 4 == 0;
  }

  /** In every eighth, facts make several hops during one wave, which tests how waves count. */
  public boolean isRace() {
    return !calm && seed % 8 == 2;
  }

  /** Every fiftieth calm seed has thousands of rows instead of dozens, and sizes to suit. */
  public boolean isBulky() {
    return calm && seed % 50 == 0;
  }

  /** In every seventh, nodes are short of memory, from the first byte or from up to 32 KiB on. */
  public long budgetBytes() {
    return seed % 7 == 3 ? 1L << (seed / 7 % 16) : Long.MAX_VALUE;
  }

  public String replayCommand() {
    return "bin/simulate --seed "
        + seed
        + (calm ? " --calm" : "")
        + (nodes > 0 ? " --nodes " + nodes : "");
  }
}
