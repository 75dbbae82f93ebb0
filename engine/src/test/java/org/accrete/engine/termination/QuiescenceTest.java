package org.accrete.engine.termination;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class QuiescenceTest {
  private final Quiescence quiescence = new Quiescence();

  @Test
  void countsThatBalanceByAccidentDoNotEndTheWork() {
    // The wave sees A before anything reaches it. B sends to A, A sends twice to B, B receives one
    // of those, and the wave sees B: one sent, one received, and a batch still on its way.
    assertFalse(quiescence.observe(true, new Tally(1, 1)));
    assertFalse(quiescence.observe(true, new Tally(3, 3)));
    assertTrue(quiescence.observe(true, new Tally(3, 3)));
  }

  @Test
  void bothWavesMustBeIdleAndBalanced() {
    assertFalse(quiescence.observe(true, new Tally(2, 1)));
    assertFalse(quiescence.observe(true, new Tally(2, 1)));
    assertFalse(quiescence.observe(false, new Tally(2, 2)));
    assertFalse(quiescence.observe(true, new Tally(2, 2)));
    assertFalse(quiescence.observe(false, new Tally(2, 2)));
  }

  @Test
  void aLedgerTellsTheNewestGenerationFromAllBeforeIt() {
    Ledger ledger = new Ledger();
    ledger.sent(1);
    ledger.sent(2);
    ledger.received(3);
    ledger.received(2);
    assertEquals(new Tally(2, 1), ledger.before(3));
    assertEquals(new Tally(2, 2), ledger.all());
  }
}
