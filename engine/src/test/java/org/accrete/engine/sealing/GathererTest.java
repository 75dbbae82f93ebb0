package org.accrete.engine.sealing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.base.columns.Digest;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.NativeMemory;
import org.accrete.base.table.Part;
import org.accrete.base.table.Unread;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.engine.port.Decisions.Durable;
import org.accrete.engine.port.Decisions.Written;
import org.accrete.engine.port.Parts;
import org.accrete.engine.port.StageOrder;
import org.accrete.engine.store.Scratch;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Store;
import org.junit.jupiter.api.Test;

class GathererTest {
  private static final int FEW_ROWS = 8;
  private static final List<Type> TYPES = List.of(Type.NUMBER);
  private static final Store ANSWER = store(new Seal.Output("answer", true));

  private final Memory memory = new NativeMemory();
  private final Symbols symbols = new Symbols();
  private final CompletableFuture<Void> synced = new CompletableFuture<>();
  private final Gatherer gatherer = new Gatherer(new SlowParts(), memory, FEW_ROWS);

  @Test
  void allPartitionsRowsBecomeOnePartOnceThatIsDurable() {
    StagePlan plan = new StagePlan("stage", List.of(), List.of(ANSWER), List.of());
    StageOrder order = new StageOrder(7, "ada", plan, Map.of(), 7, List.of(), 0, Optional.empty());
    Harvest picked = pick(plan, 1, 2, 1).plus(pick(plan)).plus(pick(plan, 3));

    CompletableFuture<Harvest> published = gatherer.publish(order, 3, picked);
    assertFalse(published.isDone());
    synced.complete(null);

    Written table = Objects.requireNonNull(published.resultNow().stores().get(0));
    RowBlock expected = new RowBlock(TYPES, new long[][] {{1, 2, 3}}, 3, symbols);
    assertEquals(1, table.parts().size());
    assertEquals(3, table.statistics().rows());
    assertEquals(Digest.of(expected), table.statistics().digest());
  }

  @Test
  void onlyFewRowsThatNoLaterStageReadsAreGathered() {
    assertTrue(gatherer.suits(List.of(ANSWER, ANSWER), List.of(4L, 4L)));
    assertFalse(gatherer.suits(List.of(ANSWER, ANSWER), List.of(4L, 5L)));
    assertFalse(gatherer.suits(List.of(ANSWER, store(new Seal.Working())), List.of(1L, 1L)));
    assertFalse(gatherer.suits(List.of(store(new Seal.Output("read", false))), List.of(1L)));
  }

  private Harvest pick(StagePlan plan, long... rows) {
    Scratch scratch = new Scratch(memory, symbols, FEW_ROWS);
    try (Partition partition =
        new Partition(0, new Blueprint(plan), Map.of(), scratch, memory, symbols)) {
      partition.merge(0, new long[][] {rows}, rows.length);
      return Gatherer.pick(plan.stores(), partition, FEW_ROWS, symbols);
    }
  }

  private static Store store(Seal.Role role) {
    Seal seal = new Seal("store", List.of(), role, Optional.empty());
    Route route = new Route.Hashed(List.of(0));
    return new Store("store", TYPES, Store.Merge.COLLECT, route, List.of(), Optional.of(seal));
  }

  private final class SlowParts implements Parts {
    @Override
    public CompletableFuture<Durable> publish(Part part, MemorySegment bytes) {
      return synced.thenApply(_ -> new Durable(part, List.of()));
    }

    @Override
    public Optional<MemorySegment> open(Part part, Unread unread) {
      return Optional.empty();
    }

    @Override
    public long revision(Part part) {
      return 0;
    }

    @Override
    public void diskRefused(String reason) {}
  }
}
