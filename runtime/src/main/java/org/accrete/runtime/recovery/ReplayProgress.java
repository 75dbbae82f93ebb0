package org.accrete.runtime.recovery;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How many facts one worker must fire to make up for each rewind of a stage. They are paid oldest
 * first, so a later epoch neither forgives an earlier fault nor is charged to it.
 */
public final class ReplayProgress {
  /** It is paid once {@code paid} reaches {@code due}. */
  private record Replay(long afterEpoch, long due) {}

  /** At most one for each of the stage's rewinds. */
  private final Deque<Replay> replays = new ArrayDeque<>();

  private long factsFired;

  /** The epochs since {@code afterEpoch} have made so many facts pending again. */
  public void rewound(long afterEpoch, long facts) {
    if (facts > 0) {
      replays.add(
          new Replay(afterEpoch, (replays.isEmpty() ? factsFired : replays.getLast().due) + facts));
    }
  }

  public void fired(long facts) {
    factsFired += facts;
    replays.removeIf(replay -> replay.due <= factsFired);
  }

  /** The worker has nothing left to fire. */
  public void finish() {
    replays.clear();
  }

  /** Nothing is owed for this epoch, or for any before it. */
  public long redoneEpoch() {
    return replays.isEmpty() ? Long.MAX_VALUE : replays.getFirst().afterEpoch;
  }
}
