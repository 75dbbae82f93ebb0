package org.accrete.control.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.base.wire.Codec;
import org.accrete.control.reign.ManualClock;
import org.junit.jupiter.api.Test;

class CommittedStateTest {
  private final CommittedState ledger = new CommittedState(new ManualClock());

  @Test
  void aRepeatedEntryDoesNotUndoALaterOne() {
    ledger.apply(change(1, 7, 10));
    ledger.apply(change(2, 7, 20));
    ledger.apply(change(1, 7, 10));
    assertEquals(List.of(new Counters(20, 1)), ledger.whole().edits().puts());
  }

  @Test
  void ofTwoLeadersDecidingOnOneVersionOnlyTheFirstCounts() {
    ledger.apply(change(1, 7, 10));
    ledger.apply(change(1, 8, 99));
    assertTrue(ledger.isAt(1, 7));
    assertFalse(ledger.isAt(1, 8));
    assertEquals(List.of(new Counters(10, 1)), ledger.whole().edits().puts());
  }

  @Test
  void aSnapshotReplacesEverything() {
    ledger.apply(change(1, 7, 10));
    ledger.apply(change(2, 7, 20));
    CommittedState other = new CommittedState(new ManualClock());
    Edits stray = new Edits(List.of(new Receipt("stray", 1, 1)), List.of());
    other.apply(Codec.encode(Change.class, new Change(1, 8, Moment.ORIGIN, stray)));
    other.restore(ledger.snapshot());
    assertEquals(ledger.whole(), other.whole());
  }

  private static byte[] change(long version, long author, long nextTable) {
    Edits edits = new Edits(List.of(new Counters(nextTable, 1)), List.of());
    return Codec.encode(Change.class, new Change(version, author, Moment.ORIGIN, edits));
  }
}
