package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** Which rows a worker may drop because it has sent the same before. */
class OutboxTest {
  private static final List<Channel> CHANNELS =
      List.of(new Channel(List.of(Type.NUMBER), new Route.Hashed(List.of(0)), Store.Merge.SET));

  private final Inbox inbox = new Inbox(CHANNELS, () -> {});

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

  /** It has already sent enough rows to have begun combining them. */
  private Outbox inGeneration(int generation) {
    RuntimeLimits limits = RuntimeLimits.standard();
    RoutingTable routes =
        new RoutingTable(
            new FrameCodec.Header(1, 1, 0, 0),
            1,
            new int[] {0},
            1,
            member -> member,
            (frame, _) -> FrameCodec.deliver(frame, _ -> inbox, _ -> inbox));
    Outbox outbox =
        new Outbox(
            CHANNELS,
            routes,
            Rewind.start(1),
            limits,
            new NativeMemory(),
            new SymbolDictionary(),
            new SharedCredit(),
            _ -> {});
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
