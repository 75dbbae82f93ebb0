package org.accrete.runtime.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.runtime.harness.Batches;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.partition.PartitionState;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

/** Rows 0, 1, 2 and so on arrive in a backlog, and are merged and saved at odd moments. */
final class IncrementalCheckpointTest {
  private static final int VECTOR = 8;

  private Partition partition = empty();
  private final List<byte[]> stream = new ArrayList<>();
  private long arrived;

  @Test
  void everyPrefixOfAStreamHoldsAllThatArrivedBeforeItsLastWholeCheckpointBegan() {
    Random random = new Random(1);
    long covered = 0;
    for (int checkpoints = 0; checkpoints < 60; checkpoints++) {
      arrive(random.nextInt(12));
      long begunAt = arrived;
      IncrementalCheckpoint checkpoint = new IncrementalCheckpoint(partition);
      for (boolean closed = false; !closed; ) {
        arrive(random.nextInt(2));
        partition.mergeBacklog(random.nextInt(6) == 0 ? random.nextInt(40 * VECTOR) : 0);
        closed = writeChunk(checkpoint);
        covered = closed ? begunAt : covered;
        assertEquals(covered, restoredRows().filter(below(covered)).count());
      }
    }
  }

  @Test
  void rowsThatWereMergedBeforeTheLastCheckpointDoNotWaitAgainAfterARestore() {
    arrive(100);
    writeCheckpoint();
    partition.mergeBacklog(30 * VECTOR);
    writeCheckpoint();
    try (Partition restored = restored()) {
      assertEquals(70 * VECTOR, restored.backlogs().rowsToMerge());
    }
  }

  @Test
  void aBatchThatIsMergedWhileHalfSavedCostsNoOtherRowsTheirPlace() {
    for (int batch = 0; batch < 100; batch++, arrived += 3) {
      partition.backlogs().append(Batches.of(new long[] {arrived, arrived + 1, arrived + 2}));
    }
    IncrementalCheckpoint checkpoint = new IncrementalCheckpoint(partition);
    // Small batches are saved a vector at a time, so this chunk ends inside one.
    stream.add(chunkOfOneVector(checkpoint));
    partition.mergeBacklog(VECTOR);
    for (boolean closed = false; !closed; ) {
      closed = writeChunk(checkpoint);
    }
    writeCheckpoint();

    assertEquals(arrived, restoredRows().count());
  }

  @Test
  void aCheckpointIsOutlivedOnceItsRowsHaveMergedIntoFarFewerFacts() {
    for (int batch = 0; batch < 100; batch++) {
      partition.backlogs().append(Batches.of(new long[VECTOR]));
    }
    writeCheckpoint();
    assertFalse(partition.hasOutlivedCheckpoint());
    partition.mergeBacklog(Integer.MAX_VALUE);
    assertTrue(partition.hasOutlivedCheckpoint());
  }

  @Test
  void aStreamOfManySmallCheckpointsIsRestoredInFewSteps() {
    for (int checkpoints = 0; checkpoints < 100; checkpoints++) {
      writeCheckpoint();
    }
    int bytes = stream.stream().mapToInt(chunk -> chunk.length).sum();

    try (Partition restored = empty()) {
      CheckpointRestorer restorer =
          new CheckpointRestorer(stream.iterator(), _ -> new CompletableFuture<>(), restored);
      assertTrue(restorer.step(bytes / 2));
      assertFalse(restorer.step(bytes / 2));
    }
  }

  @Test
  void aLookupDoesNotIndexAWholeRestoredStore() {
    arrive(10_000);
    partition.mergeBacklog(Integer.MAX_VALUE);
    writeCheckpoint();

    MemoryPool memory = MemoryPool.of(new NativeMemory());
    try (Partition restored = empty(memory, Store.Merge.SET, 1)) {
      CheckpointRestorer restorer =
          new CheckpointRestorer(stream.iterator(), _ -> new CompletableFuture<>(), restored);
      assertFalse(restorer.step(Integer.MAX_VALUE));
      long bytes = memory.bytes();
      int[] found = new int[1];
      restored.lookup(0, 0).first(new long[][] {{7}}, 1, found);
      assertEquals(7, found[0]);
      assertEquals(bytes, memory.bytes(), "the lookup had facts to index");
    }
  }

  @Test
  void aRestoredPartitionNamesAFixpointOnlyIfItHasJustThoseRows() {
    partition = empty(new NativeMemory(), Store.Merge.LINK, 2);
    partition.moveTo(PartitionState.RUNNING);
    partition.drained(5);
    link(0);
    partition.moveTo(PartitionState.AT_FIXPOINT);
    writeCheckpoint();
    assertEquals(5, restoredFixpoint());

    IncrementalCheckpoint overtaken = new IncrementalCheckpoint(partition);
    partition.moveTo(PartitionState.RUNNING);
    link(1_000);
    for (boolean closed = false; !closed; ) {
      closed = writeChunk(overtaken);
      assertEquals(Rewind.NOTHING, restoredFixpoint());
    }
  }

  private void link(int first) {
    for (long vertex = first; vertex < first + 100; vertex++) {
      partition.merge(0, new long[][] {{vertex}, {vertex + 1}}, 1);
    }
  }

  private int restoredFixpoint() {
    try (Partition restored = empty(new NativeMemory(), Store.Merge.LINK, 2)) {
      new CheckpointRestorer(stream.iterator(), _ -> new CompletableFuture<>(), restored)
          .step(Integer.MAX_VALUE);
      return restored.frozenAt();
    }
  }

  private void arrive(int batches) {
    for (int batch = 0; batch < batches; batch++, arrived += VECTOR) {
      long[][] rows = {LongStream.range(arrived, arrived + VECTOR).toArray()};
      partition.backlogs().append(Batches.of(rows));
    }
  }

  private void writeCheckpoint() {
    IncrementalCheckpoint checkpoint = new IncrementalCheckpoint(partition);
    for (boolean closed = false; !closed; ) {
      closed = writeChunk(checkpoint);
    }
  }

  private boolean writeChunk(IncrementalCheckpoint checkpoint) {
    ByteSink chunk = new ByteSink();
    boolean closed =
        checkpoint.writeChunk(chunk, 64, List.of(), (_, _, _) -> new CompletableFuture<>());
    stream.add(chunk.take());
    return closed;
  }

  private static byte[] chunkOfOneVector(IncrementalCheckpoint checkpoint) {
    ByteSink chunk = new ByteSink();
    assertFalse(checkpoint.writeChunk(chunk, 1, List.of(), (_, _, _) -> new CompletableFuture<>()));
    return chunk.take();
  }

  private Partition restored() {
    Partition restored = empty();
    stream.forEach(chunk ->
        IncrementalCheckpoint.apply(chunk, restored)
            .ifPresent(ending -> restored.restore(ending.metadata())));
    return restored;
  }

  private LongStream restoredRows() {
    try (Partition restored = restored()) {
      restored.mergeBacklog(Integer.MAX_VALUE);
      RowList facts = restored.stores().getFirst().facts();
      long[] rows = new long[facts.size()];
      facts.read(0, 0, rows.length, rows);
      return Arrays.stream(rows);
    }
  }

  private static LongPredicate below(long end) {
    return row -> row < end;
  }

  private static Partition empty() {
    return empty(new NativeMemory(), Store.Merge.SET, 1);
  }

  private static Partition empty(Memory memory, Store.Merge merge, int width) {
    Store set =
        new Store(
            "set",
            Collections.nCopies(width, Type.NUMBER),
            merge,
            new Route.Hashed(List.of(0)),
            merge == Store.Merge.SET ? List.of(List.of(0)) : List.of(),
            Optional.empty());
    FragmentedPlan fragmentedPlan =
        new FragmentedPlan(new StagePlan("stage", List.of(), List.of(set), List.of()));
    SymbolDictionary symbols = new SymbolDictionary();
    return new Partition(
        0, fragmentedPlan, Map.of(), new ScratchBuffers(memory, symbols, VECTOR), memory, symbols);
  }
}
