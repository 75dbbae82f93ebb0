package org.accrete.runtime.progress;

import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.progress.termination.BatchCounts;
import org.accrete.runtime.progress.termination.TerminationDetector;

/**
 * Ticks one epoch's generations, and finds out when each has drained.
 *
 * <p>Once a worker has heard of a generation, it sends an older batch only because it received one.
 * So the older generations' work ends as a stage does, and the same two waves detect it. The next
 * generation is announced only after that, so at most one is ever draining.
 */
final class GenerationClock {
  /**
   * A generation lasts this fraction of the stage's age, so short stages lose little to a crash.
   */
  private static final int AGE_PER_GENERATION = 16;

  private static final int LONGEST_TO_SHORTEST = 10;

  /** While a wave waits for a worker, so do the batches. Little of that time counts. */
  private static final long LONGEST_GAP_NANOS = 1_000_000_000L;

  private final long shortestNanos;
  private int current;
  private int drained = Rewind.NOTHING;
  private boolean draining;
  private long announcedNanos;
  private long lastLengthNanos;
  private TerminationDetector older = new TerminationDetector();
  private BatchCounts lastCounts = BatchCounts.ZERO;
  private long observedNanos;
  private long stillNanos;

  GenerationClock(int attempt, long shortestNanos, long nowNanos) {
    this.shortestNanos = shortestNanos;
    current = Generation.first(attempt);
    announcedNanos = nowNanos;
  }

  int current() {
    return current;
  }

  int drained() {
    return drained;
  }

  /** How long a generation takes: the last one, or this one if it has taken longer. */
  long lengthNanos(long nowNanos) {
    return Math.max(lastLengthNanos, nowNanos - announcedNanos);
  }

  /** Whether the next wave should follow at once. */
  boolean awaitsConfirmation() {
    return draining && older.awaitsConfirmation();
  }

  /** For how long the draining generation has lacked a batch that no worker is known to hold. */
  long stillNanos() {
    return stillNanos;
  }

  /** Takes a complete wave's counts of the generations before {@link #current}. */
  void observe(BatchCounts counts, boolean held, long ageNanos, long nowNanos) {
    boolean still = draining && !held && !counts.balanced() && counts.equals(lastCounts);
    stillNanos = still ? stillNanos + Math.min(nowNanos - observedNanos, LONGEST_GAP_NANOS) : 0;
    lastCounts = counts;
    observedNanos = nowNanos;
    long lifeNanos =
        Math.clamp(
            ageNanos / AGE_PER_GENERATION, shortestNanos, LONGEST_TO_SHORTEST * shortestNanos);
    if (draining && older.observe(true, counts)) {
      drained = current - 1;
      draining = false;
    } else if (!draining
        && nowNanos - announcedNanos >= lifeNanos
        && Generation.hasSuccessor(current)) {
      current++;
      draining = true;
      older = new TerminationDetector();
      lastLengthNanos = nowNanos - announcedNanos;
      announcedNanos = nowNanos;
    }
  }
}
