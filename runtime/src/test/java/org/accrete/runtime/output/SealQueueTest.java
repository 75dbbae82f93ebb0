package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SealQueueTest {
  private final SealQueue queue = new SealQueue(() -> 3000);

  @Test
  void filesWaitInOrderForAThirdOfTheMemory() {
    SealQueue.Reservation first = queue.reserve(800);
    SealQueue.Reservation second = queue.reserve(600);
    SealQueue.Reservation third = queue.reserve(100);
    assertTrue(first.granted.isDone());
    assertFalse(second.granted.isDone() || third.granted.isDone());
    first.resize(400);
    assertTrue(second.granted.isDone());
    assertFalse(third.granted.isDone());
    first.resize(0);
    assertTrue(third.granted.isDone());
  }

  @Test
  void aFileThatCanNeverFitGoesAloneAndHoldsUpNoSmallOne() {
    SealQueue.Reservation huge = queue.reserve(10_000);
    SealQueue.Reservation next = queue.reserve(10_000);
    assertTrue(huge.granted.isDone());
    assertFalse(next.granted.isDone());
    assertTrue(queue.reserve(10).granted.isDone());
  }
}
