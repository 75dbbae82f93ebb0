package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.core.table.HashRange;
import org.accrete.runtime.port.Rewind;
import org.junit.jupiter.api.Test;

class SlicePositionsTest {
  @Test
  void aSliceThatReachesBeyondWhatTheSurvivorsHaveIsForEveryone() {
    SlicePositions positions = new SlicePositions(16);
    positions.fired(4, 1);
    positions.fired(8, 2);
    positions.pending().rewind(Rewind.NOTHING, 1);
    assertEquals(0, positions.firstPending());
    assertTrue(positions.take(4));
    assertFalse(positions.take(8));
    positions.fired(8, 3);
    assertEquals(8, positions.firstPending());
  }

  @Test
  void everyHashIsAtOnePosition() {
    SlicePositions positions = new SlicePositions(11);
    long next = 0;
    for (int position = 0; position < positions.size(); position++) {
      HashRange hashes = positions.hashes(HashRange.ofPartition(3, 7), position, position + 1);
      assertEquals(next, hashes.first());
      next = hashes.last() + 1;
    }
    assertEquals(0, next);
  }
}
