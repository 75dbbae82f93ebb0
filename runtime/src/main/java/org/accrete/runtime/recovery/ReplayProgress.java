package org.accrete.runtime.recovery;

import java.util.ArrayList;
import java.util.List;

/**
 * How many facts one worker must fire to make up for each rewind of a stage. Firings count towards
 * the oldest rewind first, so each fault is charged with its own replay.
 */
public final class ReplayProgress {
  /** It is over once {@code factsFired} reaches {@code due}. */
  private record Replay(long afterEpoch, long due) {}

  /** At most one for each of the stage's rewinds. */
  private final List<Replay> replays = new ArrayList<>();

  private long factsFired;

  /** The epochs since {@code afterEpoch} have made so many facts pending again. */
  public void rewound(long afterEpoch, long facts) {
    if (facts > 0) {
      replays.add(
          new Replay(afterEpoch, (replays.isEmpty() ? factsFired : replays.getLast().due) + facts));
    }
  }

  /** The worker's other partitions have moved away, and taken their share of every replay along. */
  public void keep(double fraction) {
    replays.replaceAll(replay ->
        new Replay(replay.afterEpoch, factsFired + (long) (fraction * (replay.due - factsFired))));
  }

  public void fired(long facts) {
    factsFired += facts;
    replays.removeIf(replay -> replay.due <= factsFired);
  }

  /** The worker has nothing left to fire. */
  public void finish() {
    replays.clear();
  }

  /** Nothing that was lost in this epoch, or in any before it, is still to be fired again. */
  public long redoneEpoch() {
    return replays.isEmpty() ? Long.MAX_VALUE : replays.getFirst().afterEpoch;
  }
}
