package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.StageDecisions.WrittenTable;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

class SmallResultCollectorTest {
  private static final int FEW_ROWS = 8;
  private static final List<Type> TYPES = List.of(Type.NUMBER);
  private static final Store ANSWER = store(new Seal.Output("answer", true));

  private final Memory memory = new NativeMemory();
  private final SymbolDictionary symbols = new SymbolDictionary();
  private final CompletableFuture<Void> synced = new CompletableFuture<>();
  private final SmallResultCollector collector =
      new SmallResultCollector(new SlowParts(), memory, FEW_ROWS);

  @Test
  void allPartitionsRowsBecomeOnePartOnceThatIsDurable() {
    StagePlan plan = new StagePlan("stage", List.of(), List.of(ANSWER), List.of());
    StageOrder order =
        new StageOrder(
            7,
            "ada",
            plan,
            Map.of(),
            7,
            List.of(),
            0,
            Optional.empty(),
            false,
            false,
            List.of(),
            List.of());
    StageOutput picked = pick(plan, 1, 2, 1).plus(pick(plan)).plus(pick(plan, 3));

    CompletableFuture<StageOutput> published = collector.publish(order, 3, picked);
    assertFalse(published.isDone());
    synced.complete(null);

    WrittenTable table = Objects.requireNonNull(published.resultNow().stores().get(0));
    RowBlock expected = new RowBlock(TYPES, new long[][] {{1, 2, 3}}, 3, symbols);
    assertEquals(1, table.parts().size());
    assertEquals(3, table.statistics().rows());
    assertEquals(Digest.of(expected), table.statistics().digest());
  }

  @Test
  void onlyFewRowsThatNoLaterStageReadsAreGathered() {
    assertTrue(collector.isSmallResult(List.of(ANSWER, ANSWER), List.of(4L, 4L)));
    assertFalse(collector.isSmallResult(List.of(ANSWER, ANSWER), List.of(4L, 5L)));
    assertFalse(
        collector.isSmallResult(List.of(ANSWER, store(new Seal.Temporary())), List.of(1L, 1L)));
    assertFalse(
        collector.isSmallResult(List.of(store(new Seal.Output("read", false))), List.of(1L)));
  }

  private StageOutput pick(StagePlan plan, long... rows) {
    ScratchBuffers scratch = new ScratchBuffers(memory, symbols, FEW_ROWS);
    try (Partition partition =
        new Partition(0, new FragmentedPlan(plan), Map.of(), scratch, memory, symbols)) {
      partition.merge(0, new long[][] {rows}, rows.length);
      return SmallResultCollector.collectRows(plan.stores(), partition, FEW_ROWS, symbols);
    }
  }

  private static Store store(Seal.Role role) {
    Seal seal = new Seal("store", List.of(), role, Optional.empty());
    Route route = new Route.Hashed(List.of(0));
    return new Store("store", TYPES, Store.Merge.COLLECT, route, List.of(), Optional.of(seal));
  }

  private final class SlowParts implements PartStorage, PartDraft {
    @Override
    public CompletableFuture<DurablePart> publish(Part part, MemorySegment bytes) {
      return synced.thenApply(_ -> new DurablePart(part, List.of()));
    }

    @Override
    public Optional<MemorySegment> open(Part part) {
      return Optional.empty();
    }

    @Override
    public void discard(Part run) {}

    @Override
    public PartDraft newDraft() {
      return this;
    }

    @Override
    public void append(MemorySegment bytes) {}

    @Override
    public CompletableFuture<DurablePart> publish(Part part, List<Part> mergedFrom) {
      return publish(part, MemorySegment.NULL);
    }

    @Override
    public CompletableFuture<DurablePart> keepLocally(Part part) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    @Override
    public CompletableFuture<DurablePart> copyTo(
        List<NodeId> nodes, Part part, MemorySegment bytes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<MemorySegment>> openLocal(Part part) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void suspect(Part part) {}

    @Override
    public void diskRefused(String reason) {}
  }
}
