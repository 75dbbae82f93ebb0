package org.accrete.runtime.recovery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.Rewind;

/**
 * Remembers what every partition had saved half a minute ago. A restored partition that covers less
 * has not been given its latest checkpoint, even allowing for what a power cut takes.
 */
public final class SavedHistory {
  private static final long PERIOD_NANOS = 5_000_000_000L;
  private static final int PERIODS = 5;

  /** Checkpoints that began within so many periods are not worth a search. */
  private static final int RECENT_PERIODS = 2;

  private final Deque<Integer> samples = new ArrayDeque<>();
  private int mostSaved = Rewind.NOTHING;
  private int longSaved = Rewind.NOTHING;
  private long sampledNanos;

  /**
   * Every partition's backups hold a checkpoint that covers this generation. Waves say less for a
   * while in each new epoch, which takes nothing back.
   */
  public void observe(int checkpointed, long nowNanos) {
    mostSaved = Math.max(mostSaved, checkpointed);
    if (samples.isEmpty() || nowNanos - sampledNanos >= PERIOD_NANOS) {
      sampledNanos = nowNanos;
      samples.addLast(mostSaved);
      if (samples.size() > PERIODS) {
        longSaved = samples.removeFirst();
      }
    }
  }

  /** What is left of that after the rewinds since. */
  public int longSaved(List<Rewind> rewinds) {
    return leftOf(longSaved, rewinds);
  }

  /**
   * The least that a partition covers if it has been given its latest checkpoint. In a stage too
   * young to have anything long saved, that is still more than nothing.
   */
  public int leastExpected(List<Rewind> rewinds) {
    boolean hasSaved =
        samples.stream()
            .limit(Math.max(0, samples.size() - RECENT_PERIODS))
            .anyMatch(saved -> leftOf(saved, rewinds) > Rewind.NOTHING);
    return Math.max(longSaved(rewinds), hasSaved ? Generation.first(0) : Rewind.NOTHING);
  }

  private static int leftOf(int saved, List<Rewind> rewinds) {
    return rewinds.stream()
        .skip(Generation.attempt(saved) + 1L)
        .mapToInt(Rewind::point)
        .reduce(saved, Math::min);
  }
}
