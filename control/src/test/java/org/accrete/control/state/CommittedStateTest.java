package org.accrete.control.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.control.leadership.ManualClock;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;

class CommittedStateTest {
  private final CommittedState committedState = new CommittedState(new ManualClock());

  @Test
  void aRepeatedEntryDoesNotUndoALaterOne() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(2, 7, 20));
    committedState.apply(change(1, 7, 10));
    assertEquals(List.of(new IdCounters(20, 1)), committedState.asLogEntry().edits().puts());
  }

  @Test
  void ofTwoLeadersDecidingOnOneVersionOnlyTheFirstCounts() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(1, 8, 99));
    assertTrue(committedState.isAt(1, 7));
    assertFalse(committedState.isAt(1, 8));
    assertEquals(List.of(new IdCounters(10, 1)), committedState.asLogEntry().edits().puts());
  }

  @Test
  void aSnapshotReplacesEverything() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(2, 7, 20));
    CommittedState other = new CommittedState(new ManualClock());
    CatalogueEdits stray =
        new CatalogueEdits(List.of(new RequestReceipt("stray", 1, 1)), List.of());
    other.apply(StoredCodec.encode(LogEntry.class, new LogEntry(1, 8, ClusterTime.ORIGIN, stray)));
    other.restore(committedState.snapshot());
    assertEquals(committedState.asLogEntry(), other.asLogEntry());
  }

  private static byte[] change(long version, long author, long nextTable) {
    CatalogueEdits edits = new CatalogueEdits(List.of(new IdCounters(nextTable, 1)), List.of());
    return StoredCodec.encode(
        LogEntry.class, new LogEntry(version, author, ClusterTime.ORIGIN, edits));
  }
}
