package org.accrete.runtime.state;

/**
 * The facts of one store or scan, in one partition, that have yet to be fired.
 *
 * <p>Every fact is either pending or stamped with the generation in which its firing ended. Facts
 * that were taken stay pending until {@link #fired}, so a half-done firing is never mistaken for a
 * whole one.
 */
public interface PendingFacts {
  long count();

  /** Whether some of them may fire now. */
  default boolean isDue() {
    return count() > 0;
  }

  /**
   * Among partitions, the one with the lowest number fires first. Only asked if facts are pending.
   */
  long priority();

  /** Copies up to {@code limit} of the best pending facts, and says how many. */
  int take(int limit, long[][] columns);

  /** What the last {@link #take} did besides copying facts, in rows. */
  default int effort() {
    return 0;
  }

  /** Allows {@link #takenGroups} to stand in for the keys. */
  default void leaveOutKeys() {}

  /** Gives up the firing of the facts that were last taken. */
  void putBack();

  /** Stamps the facts that were last taken. */
  void fired(int generation);

  /**
   * Makes pending each fact that is stamped after {@code point}, and says how many those were. It
   * may remember which of them were stamped no later than {@code ahead}.
   */
  long rewind(int point, int ahead);

  /**
   * Does a part of a {@link #rewind} that would go through all the facts, and says how much of the
   * budget, which is in facts, it has left. Once begun, it must be finished before anything else is
   * done.
   */
  default int prepareRewind(int point, int ahead, int budget) {
    return budget;
  }

  /** Whether a rewind to this point would go through all the facts. */
  default boolean rewindScansFacts(int point) {
    return false;
  }

  /**
   * Whether the facts that were last taken were all stamped no later than a rewind's {@code ahead},
   * so that only restored partitions lack their consequences.
   */
  default boolean takenOnlyForRestored() {
    return false;
  }

  /**
   * Gives the groups that the facts last taken have in the index beside which they lie, as a search
   * for their keys would. Returns false if they lie beside none.
   */
  default boolean takenGroups(int[] groups) {
    return false;
  }

  /** As {@link FactSource#readDeferred}, for the facts that were last taken. */
  default void readDeferred(int column, long[] values) {
    throw new IllegalStateException("no column was deferred");
  }
}
