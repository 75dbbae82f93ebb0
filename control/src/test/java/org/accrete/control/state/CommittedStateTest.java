package org.accrete.control.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.leadership.ManualClock;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;

class CommittedStateTest {
  private final CommittedState committedState = new CommittedState(new ManualClock()::nanos);

  @Test
  void aRepeatedEntryDoesNotUndoALaterOne() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(2, 7, 20));
    committedState.apply(change(1, 7, 10));
    assertEquals(List.of(new IdCounters(20, 1, 0)), committedState.asLogEntry().edits().puts());
  }

  @Test
  void ofTwoLeadersDecidingOnOneVersionOnlyTheFirstCounts() {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(1, 8, 99));
    assertTrue(committedState.isAt(1, 7));
    assertFalse(committedState.isAt(1, 8));
    assertEquals(List.of(new IdCounters(10, 1, 0)), committedState.asLogEntry().edits().puts());
  }

  @Test
  void aSnapshotReplacesEverything() throws IOException {
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(2, 7, 20));
    CommittedState other = new CommittedState(new ManualClock()::nanos);
    CatalogueEdits stray =
        new CatalogueEdits(List.of(new RequestReceipt("stray", 1, 1)), List.of());
    other.apply(StoredCodec.encode(LogEntry.class, new LogEntry(1, 8, ClusterTime.ORIGIN, stray)));
    other.restore(new ByteArrayInputStream(snapshot()));
    assertEquals(committedState.asLogEntry(), other.asLogEntry());
  }

  @Test
  void itContradictsOnlyAPositionThatItHasPassedByAnotherHistory() {
    ClusterHistory first = ClusterHistory.NONE.with(new ClusterHistory.Term(7, 1), "");
    ClusterHistory second = first.with(new ClusterHistory.Term(8, 3), "");
    ClusterHistory abandoned = first.with(new ClusterHistory.Term(9, 3), "");
    CatalogueEdits edits = new CatalogueEdits(List.of(second), List.of());
    committedState.apply(change(1, 7, 10));
    committedState.apply(change(2, 7, 20));
    committedState.apply(
        StoredCodec.encode(LogEntry.class, new LogEntry(3, 8, ClusterTime.ORIGIN, edits)));

    assertEquals(second.at(3), committedState.position());
    assertFalse(committedState.contradicts(first.at(2)));
    assertFalse(committedState.contradicts(abandoned.at(4)), "only the other can tell");
    assertTrue(committedState.contradicts(first.at(3)));
    assertTrue(committedState.contradicts(abandoned.at(3)));

    committedState.clear();
    assertEquals(
        new CommittedState(new ManualClock()::nanos).asLogEntry(), committedState.asLogEntry());
  }

  @Test
  void aChangeInPiecesTakesEffectWholeWhateverIsRepeatedOrSnapshottedBetweenThem()
      throws IOException {
    List<byte[]> deposed = pieces(8, "d");
    List<byte[]> pieces = pieces(7, "x");
    assertEquals(3, pieces.size());
    Stream.of(deposed.get(0), pieces.get(0), deposed.get(1), pieces.get(1), pieces.get(0))
        .forEach(committedState::apply);
    assertEquals(List.of(), committedState.asLogEntry().edits().puts());
    CommittedState other = new CommittedState(new ManualClock()::nanos);
    other.restore(new ByteArrayInputStream(snapshot()));
    other.apply(pieces.get(2));
    assertTrue(other.isAt(1, 7));
    assertTrue(other.asLogEntry().equals(large(7, "x")));
  }

  @Test
  void aSnapshotIsWrittenAnEntryAtATimeAndIsStillOneLogEntry() throws IOException {
    pieces(7, "x").forEach(committedState::apply);
    assertArrayEquals(StoredCodec.encode(LogEntry.class, large(7, "x")), snapshot());
    committedState.snapshot(
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            assertTrue(length < 2 << 20, length + " bytes at once");
          }
        });
  }

  private byte[] snapshot() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    committedState.snapshot(snapshot);
    return snapshot.toByteArray();
  }

  private static List<byte[]> pieces(long author, String letter) {
    List<byte[]> pieces = new ArrayList<>();
    large(author, letter).encode().forEachRemaining(pieces::add);
    return pieces;
  }

  private static LogEntry large(long author, String letter) {
    List<CatalogueEntry> datasets =
        IntStream.range(0, 10)
            .<CatalogueEntry>mapToObj(i -> DatasetEntry.empty("d" + i, letter.repeat(1 << 20), 1))
            .toList();
    return new LogEntry(1, author, ClusterTime.ORIGIN, new CatalogueEdits(datasets, List.of()));
  }

  private static byte[] change(long version, long author, long nextTable) {
    CatalogueEdits edits = new CatalogueEdits(List.of(new IdCounters(nextTable, 1, 0)), List.of());
    return StoredCodec.encode(
        LogEntry.class, new LogEntry(version, author, ClusterTime.ORIGIN, edits));
  }
}
