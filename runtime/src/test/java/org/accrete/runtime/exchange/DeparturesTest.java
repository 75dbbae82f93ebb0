package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Reservation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** Three workers of one node have rows for the only partition, which is on another. */
class DeparturesTest {
  private static final List<Channel> CHANNELS =
      List.of(new Channel(List.of(Type.NUMBER), new Route.Hashed(List.of(0)), Store.Merge.SET));

  private final Departures departures = new Departures(List.of(() -> {}, () -> {}, () -> {}));
  private final List<byte[]> posted = new ArrayList<>();

  @Test
  void workersThatHoldRowsShareOneFrameAndTheOthersAreNotAwaited() {
    try (Outbox first = holding(0, 10);
        Outbox second = holding(1, 20)) {
      departures.call(0);
      assertTrue(departures.awaits(1));
      assertFalse(departures.awaits(2));
      first.flush();
      assertEquals(0, posted.size());
      second.flush();
      assertEquals(1, posted.size());
      assertEquals(30, FrameCodec.countRows(posted.getFirst(), 0));
      assertEquals(List.of("10 of worker 0", "20 of worker 1"), batchesOf(posted.getFirst()));
      assertEquals(0, departures.heldRows());
    }
  }

  @Test
  void aWorkerThatEndsIsNoLongerAwaited() {
    try (Outbox first = holding(0, 10)) {
      Outbox second = holding(1, 20);
      departures.call(0);
      first.flush();
      second.close();
      assertEquals(List.of("10 of worker 0"), batchesOf(posted.getFirst()));
    }
  }

  @Test
  void rowsThatAWaveHasPackedCountAsSentAndStillLeaveOnce() {
    try (Outbox outbox = holding(0, 10)) {
      outbox.pack();
      assertEquals(1, outbox.batchCounter().all().sent());
      assertEquals(0, posted.size());
      assertEquals(10, outbox.rowsSinceFlush());
      outbox.flush();
      assertEquals(List.of("10 of worker 0"), batchesOf(posted.getFirst()));
    }
  }

  private Outbox holding(int worker, int rows) {
    RoutingTable routes =
        new RoutingTable(
            new FrameCodec.Header(1, 1, 0, worker),
            2,
            new int[] {1},
            3,
            member -> member,
            member -> member,
            (frame, _) -> posted.add(frame),
            departures);
    Outbox outbox =
        new Outbox(
            CHANNELS,
            routes,
            Rewind.start(1),
            RuntimeLimits.standard(),
            new NativeMemory(),
            new SymbolDictionary(),
            new SharedCredit(),
            _ -> {});
    outbox.send(0, new long[][] {LongStream.range(0, rows).toArray()}, rows, 0, 0);
    departures.hold(worker, outbox.rowsSinceFlush());
    return outbox;
  }

  private static List<String> batchesOf(byte[] frame) {
    Inbox inbox =
        new Inbox(CHANNELS, Reservation.root(() -> Long.MAX_VALUE), new NativeMemory(), () -> {});
    FrameCodec.deliver(frame, _ -> inbox, _ -> inbox);
    List<String> batches = new ArrayList<>();
    for (Batch batch; (batch = inbox.poll(Inbox.STORES)) != null; ) {
      batches.add(batch.rows() + " of worker " + batch.worker());
    }
    return batches;
  }
}
