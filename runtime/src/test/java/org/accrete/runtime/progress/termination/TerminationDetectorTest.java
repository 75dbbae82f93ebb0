package org.accrete.runtime.progress.termination;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class TerminationDetectorTest {
  private final TerminationDetector terminationDetector = new TerminationDetector();

  @Test
  void countsThatBalanceByAccidentDoNotEndTheWork() {
    // The wave sees A before anything reaches it. B sends to A, A sends twice to B, B receives one
    // of those, and the wave sees B: one sent, one received, and a batch still on its way.
    assertFalse(terminationDetector.observe(true, new BatchCounts(1, 1)));
    assertFalse(terminationDetector.observe(true, new BatchCounts(3, 3)));
    assertTrue(terminationDetector.observe(true, new BatchCounts(3, 3)));
  }

  @Test
  void bothWavesMustBeIdleAndBalanced() {
    assertFalse(terminationDetector.observe(true, new BatchCounts(2, 1)));
    assertFalse(terminationDetector.observe(true, new BatchCounts(2, 1)));
    assertFalse(terminationDetector.observe(false, new BatchCounts(2, 2)));
    assertFalse(terminationDetector.observe(true, new BatchCounts(2, 2)));
    assertFalse(terminationDetector.observe(false, new BatchCounts(2, 2)));
  }

  @Test
  void aLedgerTellsTheNewestGenerationFromAllBeforeIt() {
    BatchCounter batchCounter = new BatchCounter();
    batchCounter.sent(1);
    batchCounter.sent(2);
    batchCounter.received(3);
    batchCounter.received(2);
    assertEquals(new BatchCounts(2, 1), batchCounter.before(3));
    assertEquals(new BatchCounts(2, 2), batchCounter.all());
  }
}
