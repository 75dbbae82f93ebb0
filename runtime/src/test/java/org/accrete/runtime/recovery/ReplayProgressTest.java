package org.accrete.runtime.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.Rewind;
import org.junit.jupiter.api.Test;

class ReplayProgressTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long ALL_REDONE = Long.MAX_VALUE;

  private final ReplayProgress replay = new ReplayProgress(10);

  @Test
  void aWorkerWithNothingToRedoStillCountsTheTimeThatWasUndone() {
    run(0, 10);
    replay.rewound(7, 6, 0);
    replay.finish();
    run(1, 3);
    assertEquals(7, replay.redoneEpoch());
    replay.ran(Generation.first(1) + 3, SECOND);
    assertEquals(ALL_REDONE, replay.redoneEpoch());
  }

  @Test
  void timeIsUndoneOnlyOnce() {
    run(0, 10);
    replay.rewound(7, 6, 0);
    run(1, 1);
    replay.rewound(8, 6, 0);
    run(2, 2);
    assertEquals(7, replay.redoneEpoch());
    replay.ran(Generation.first(2) + 2, SECOND);
    assertEquals(ALL_REDONE, replay.redoneEpoch());
  }

  @Test
  void aLaterRewindDoesNotHideOneToTheStart() {
    run(0, 1_000);
    replay.rewound(7, Rewind.NOTHING, 0);
    run(1, 10);
    replay.rewound(8, Generation.first(1) + 8, 0);
    run(2, 989);
    assertEquals(7, replay.redoneEpoch());
  }

  @Test
  void aStageThatWasSealingIsBehindUntilItSealsAgain() {
    run(0, 10);
    replay.sealed(SECOND);
    replay.rewound(7, 6, 0);
    run(1, 100);
    assertEquals(7, replay.redoneEpoch());
    replay.sealed(1);
    assertEquals(ALL_REDONE, replay.redoneEpoch());
  }

  /** Each generation takes a second. */
  private void run(int attempt, int generations) {
    for (int tick = 0; tick < generations; tick++) {
      replay.ran(Generation.first(attempt) + tick, SECOND);
    }
  }
}
