package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Reservation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.progress.termination.BatchCounts;
import org.junit.jupiter.api.Test;

/** Which rows a worker may drop because it has sent the same before, and which must wait. */
class OutboxTest {
  private static final List<Channel> CHANNELS =
      List.of(new Channel(List.of(Type.NUMBER), new Route.Hashed(List.of(0)), Store.Merge.SET));

  private final Reservation space = Reservation.root(() -> Long.MAX_VALUE);
  private final Inbox inbox = new Inbox(CHANNELS, space, new NativeMemory(), () -> {});

  @Test
  void aRowOfTheCurrentGenerationIsSentOnce() {
    try (Outbox outbox = inGeneration(5)) {
      assertEquals(List.of(5), send(outbox, 5));
      assertEquals(List.of(), send(outbox, 5));
    }
  }

  /**
   * Otherwise generation 4 could drain, and be covered, while the only copy was still in transit.
   */
  @Test
  void anOlderRowIsSentAlthoughItsNewerTwinHasBeen() {
    try (Outbox outbox = inGeneration(5)) {
      assertEquals(List.of(5), send(outbox, 5));
      assertEquals(List.of(4), send(outbox, 4));
    }
  }

  /** The partitions that were not restored may still lack it. */
  @Test
  void aRowThatWentOnlyToRestoredPartitionsDoesNotCountAsSent() {
    try (Outbox outbox = inGeneration(5)) {
      outbox.restrictToRestored(true);
      assertEquals(List.of(), send(outbox, 5));
      outbox.restrictToRestored(false);
      assertEquals(List.of(5), send(outbox, 5));
    }
  }

  @Test
  void anInboxKnowsWhetherAnOlderBatchWaitsBehindNewerOnes() {
    for (int generation : new int[] {6, 5, 6}) {
      inbox.offer(new Batch(0, 0, generation, 0, ByteBuffer.allocate(0), 0, 0, 0));
    }
    for (boolean waits : new boolean[] {true, true, false, false}) {
      assertEquals(waits, inbox.holdsBatchesBefore(6));
      inbox.poll(Inbox.STORES);
    }
  }

  /** Each partition's batch repeats the symbol, and together they would fill the heap. */
  @Test
  void batchesOfOneLongSymbolWaitForCreditButCountAsSent() {
    List<Channel> channels =
        List.of(
            new Channel(
                List.of(Type.NUMBER, Type.SYMBOL), new Route.Hashed(List.of(0)), Store.Merge.SET));
    Inbox arrived = new Inbox(channels, space, new NativeMemory(), () -> {});
    SymbolDictionary symbols = new SymbolDictionary();
    long[][] rows = {LongStream.range(0, 1024).toArray(), new long[1024]};
    Arrays.fill(rows[1], symbols.intern(new byte[1 << 20]));
    RuntimeLimits limits =
        new RuntimeLimits(1024, 1024, 4 << 20, 4096, 1 << 20, 1 << 15, 1, 1, 32 << 20);
    try (Outbox outbox = outbox(channels, 200, limits, symbols, arrived)) {
      outbox.send(0, rows, 1024, 0, 0);
      outbox.flush();
      long sent = outbox.batchCounter().all().sent();
      int rowsArrived = 0;
      for (int step = 0; step < 1000 && rowsArrived < 1024; step++) {
        assertFalse(outbox.hasCredit(0));
        assertTrue(space.bytes() < limits.heapBytes() / 4);
        for (Batch batch; (batch = arrived.poll(Inbox.STORES)) != null; ) {
          rowsArrived += batch.rows();
          outbox.consumed(batch);
        }
        outbox.takeBytesSent();
        outbox.collectCredit(arrived);
        outbox.flush();
      }
      assertEquals(1024, rowsArrived);
      assertEquals(new BatchCounts(sent, sent), outbox.batchCounter().all());
      assertTrue(outbox.hasCredit(0));
    }
  }

  /**
   * The first of four nodes in a square reaches the last, which has the rows' key, by the second.
   */
  @Test
  void aRecursionsRowsAreGatheredAtARelayOnlyWhileTheyAreFew() {
    List<Integer> receivers = new ArrayList<>();
    RoutingTable routes =
        new RoutingTable(
            new FrameCodec.Header(1, 1, 0, 0),
            4,
            new int[] {0, 1, 2, 3},
            1,
            member -> member == 3 ? 1 : member,
            member -> member == 3 ? 2 : member,
            (_, member) -> receivers.add(member),
            new Departures(List.of(() -> {})));
    long key =
        LongStream.range(0, 100)
            .filter(each -> Hashing.partition(Hashing.ofOne(each), 4) == 3)
            .findFirst()
            .orElseThrow();
    try (Outbox outbox =
        outbox(CHANNELS, routes, RuntimeLimits.standard(), new SymbolDictionary())) {
      outbox.setRecursive(IntStream.of(0));
      for (long rows : List.of(100L, 1_000_000L, 100L)) {
        outbox.expectDeparturesOf(rows);
        outbox.send(0, new long[][] {{key}}, 1, 0, 0);
        outbox.flush();
      }
    }

    assertEquals(List.of(1, 3, 1), receivers);
  }

  private static Outbox outbox(
      List<Channel> channels,
      int partitions,
      RuntimeLimits limits,
      SymbolDictionary symbols,
      Inbox inbox) {
    RoutingTable routes =
        new RoutingTable(
            new FrameCodec.Header(1, 1, 0, 0),
            1,
            new int[partitions],
            1,
            member -> member,
            member -> member,
            (frame, _) -> FrameCodec.deliver(frame, _ -> inbox, _ -> inbox),
            new Departures(List.of(() -> {})));
    return outbox(channels, routes, limits, symbols);
  }

  private static Outbox outbox(
      List<Channel> channels, RoutingTable routes, RuntimeLimits limits, SymbolDictionary symbols) {
    return new Outbox(
        channels,
        routes,
        Rewind.start(1),
        limits,
        new NativeMemory(),
        symbols,
        new SharedCredit(),
        _ -> {});
  }

  /** It has already sent enough rows to have begun combining them. */
  private Outbox inGeneration(int generation) {
    RuntimeLimits limits = RuntimeLimits.standard();
    Outbox outbox = outbox(CHANNELS, 1, limits, new SymbolDictionary(), inbox);
    outbox.enterGeneration(generation);
    for (int row = 0; row <= limits.combineAfterRows(); row++) {
      outbox.send(0, new long[][] {{1}}, 1, generation, 0);
    }
    arrivals(outbox);
    return outbox;
  }

  /** Sends the row 7 as a consequence of that generation, and gives the generations that arrive. */
  private List<Integer> send(Outbox outbox, int cause) {
    outbox.send(0, new long[][] {{7}}, 1, cause, 0);
    return arrivals(outbox);
  }

  private List<Integer> arrivals(Outbox outbox) {
    outbox.flush();
    List<Integer> generations = new ArrayList<>();
    for (Batch batch; (batch = inbox.poll(Inbox.STORES)) != null; ) {
      generations.add(batch.generation());
    }
    return generations;
  }
}
