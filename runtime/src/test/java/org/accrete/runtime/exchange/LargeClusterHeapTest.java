package org.accrete.runtime.exchange;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Reservation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** What wide rows take of the smallest node's heap, among 200 nodes. It is really measured. */
class LargeClusterHeapTest {
  private static final int NODES = 200;
  private static final int COLUMNS = 100;
  private static final int VECTOR = 1024;
  private static final long HEAP_BYTES = 90 << 20;
  private static final RuntimeLimits LIMITS =
      new RuntimeLimits(VECTOR, 16_384, 4 << 20, 1 << 20, 1 << 20, 1 << 15, 1, 1, HEAP_BYTES);
  private static final List<Channel> CHANNELS =
      List.of(
          new Channel(
              Collections.nCopies(COLUMNS, Type.NUMBER),
              new Route.Anywhere(),
              Store.Merge.COLLECT));

  private final long[][] rows = randomRows();

  /** Each sender stays within its credit until its first vector has gone. */
  @Test
  void rowsThatAllNodesSendToOneWaitOffItsHeap() {
    MemoryPool memory = MemoryPool.of(new NativeMemory());
    Reservation space = new HeapBudget(HEAP_BYTES).arrivals();
    Inbox inbox = new Inbox(CHANNELS, space, memory, () -> {});
    long before = heapInUse();
    for (int sender = 0; sender < NODES; sender++) {
      try (Outbox outbox =
          outbox(sender, (frame, _) -> FrameCodec.deliver(frame, _ -> inbox, _ -> inbox))) {
        assertTrue(outbox.hasCredit(0));
        outbox.send(0, rows, VECTOR, sender, 7);
        outbox.flush();
      }
    }
    long taken = heapInUse() - before;
    assertTrue(taken < HEAP_BYTES / 2, "the inbox takes " + (taken >> 20) + " MiB");

    long[] column = new long[VECTOR];
    for (int sender = 0; sender < NODES - 1; sender++) {
      Batch batch = requireNonNull(inbox.poll(Inbox.STORES));
      assertEquals(
          List.of(7, 0, sender, VECTOR, sender, 1),
          List.of(
              batch.partition(),
              batch.channel(),
              batch.generation(),
              batch.rows(),
              batch.member(),
              batch.worker()));
      for (long[] sent : rows) {
        RunLengthCodec.read(batch.columns(), Type.NUMBER, column, VECTOR, new SymbolDictionary());
        assertArrayEquals(sent, column);
      }
    }
    assertFalse(inbox.isEmpty());
    inbox.close(Runnable::run);
    assertEquals(0, memory.bytes() + space.bytes());
  }

  @Test
  void aSenderKeepsNoLargeBufferForEachNode() {
    long before = heapInUse();
    try (Outbox outbox = outbox(0, (_, _) -> {})) {
      for (int partition = 0; partition < NODES; partition++) {
        outbox.send(0, rows, VECTOR, 0, partition);
        outbox.flush();
      }
      long taken = heapInUse() - before;
      assertTrue(taken < HEAP_BYTES / 2, "the buffers take " + (taken >> 20) + " MiB");
    }
  }

  private static Outbox outbox(int member, ObjIntConsumer<byte[]> post) {
    RoutingTable routes =
        new RoutingTable(
            new FrameCodec.Header(1, 1, member, 1),
            NODES,
            IntStream.range(0, NODES).toArray(),
            2,
            hop -> hop,
            hop -> hop,
            post,
            new Departures(List.of(() -> {}, () -> {})));
    Outbox outbox =
        new Outbox(
            CHANNELS,
            routes,
            Rewind.start(1),
            LIMITS,
            new NativeMemory(),
            new SymbolDictionary(),
            new SharedCredit(),
            _ -> {});
    outbox.enterGeneration(NODES);
    return outbox;
  }

  private static long[][] randomRows() {
    Random random = new Random(1);
    return IntStream.range(0, COLUMNS)
        .mapToObj(_ -> random.longs(VECTOR).toArray())
        .toArray(long[][]::new);
  }

  private static long heapInUse() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
