package org.accrete.engine.wave;

import org.accrete.engine.partition.Generation;
import org.accrete.engine.port.Rewind;
import org.accrete.engine.termination.Quiescence;
import org.accrete.engine.termination.Tally;

/**
 * Ticks one epoch's generations, and finds out when each has drained.
 *
 * <p>Once a worker has heard of a generation, it sends an older batch only because it received one.
 * So the older generations' work ends as a stage does, and the same two waves detect it. The next
 * generation is announced only after that, so at most one is ever draining.
 */
final class Generations {
  /**
   * A generation lasts this fraction of the stage's age, so short stages lose little to a crash.
   */
  private static final int AGE_PER_GENERATION = 16;

  private static final int LONGEST_TO_SHORTEST = 10;

  private final long shortestNanos;
  private int current;
  private int drained = Rewind.NOTHING;
  private boolean draining;
  private long announcedNanos;
  private Quiescence older = new Quiescence();

  Generations(int attempt, long shortestNanos, long nowNanos) {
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

  /** Whether the next wave should follow at once. */
  boolean promising() {
    return draining && older.promising();
  }

  /** Takes a complete wave's tally of the generations before {@link #current}. */
  void observe(Tally tally, long ageNanos, long nowNanos) {
    long lifeNanos =
        Math.clamp(
            ageNanos / AGE_PER_GENERATION, shortestNanos, LONGEST_TO_SHORTEST * shortestNanos);
    if (draining && older.observe(true, tally)) {
      drained = current - 1;
      draining = false;
    } else if (!draining
        && nowNanos - announcedNanos >= lifeNanos
        && Generation.hasSuccessor(current)) {
      current++;
      draining = true;
      older = new Quiescence();
      announcedNanos = nowNanos;
    }
  }
}
