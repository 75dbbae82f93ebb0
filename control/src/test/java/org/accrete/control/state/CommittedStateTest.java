package org.accrete.control.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.base.wire.Codec;
import org.accrete.control.reign.ManualClock;
import org.junit.jupiter.api.Test;

class CommittedStateTest {
  private final CommittedState committedState = new CommittedState(new ManualClock());

  @Test
  void aRepeatedEntryDoesNotUndoALaterOne() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(2, 7, 20));
    committedState.apply(change(1, 7, 10));
    assertEquals(List.of(new Counters(20, 1)), committedState.whole().edits().puts());
  }

  @Test
  void ofTwoLeadersDecidingOnOneVersionOnlyTheFirstCounts() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(1, 8, 99));
    assertTrue(committedState.isAt(1, 7));
    assertFalse(committedState.isAt(1, 8));
    assertEquals(List.of(new Counters(10, 1)), committedState.whole().edits().puts());
  }

  @Test
  void aSnapshotReplacesEverything() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(2, 7, 20));
    CommittedState other = new CommittedState(new ManualClock());
    Edits stray = new Edits(List.of(new Receipt("stray", 1, 1)), List.of());
    other.apply(Codec.encode(Change.class, new Change(1, 8, Moment.ORIGIN, stray)));
    other.restore(committedState.snapshot());
    assertEquals(committedState.whole(), other.whole());
  }

  private static byte[] change(long version, long author, long nextTable) {
    Edits edits = new Edits(List.of(new Counters(nextTable, 1)), List.of());
    return Codec.encode(Change.class, new Change(version, author, Moment.ORIGIN, edits));
  }
}
