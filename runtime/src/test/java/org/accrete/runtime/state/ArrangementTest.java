package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.api.Test;

/** A row is a key and its own number. */
final class ArrangementTest implements RunFlusher {
  private static final int VECTOR = 2;
  private static final int FEW_ROWS = 8;
  private static final int BUFFER_ROWS = 100;
  private static final RunSchema SCHEMA =
      new RunSchema(List.of(Type.SYMBOL, Type.NUMBER), List.of(0));
  private static final Store STORE =
      new Store(
          "rows",
          SCHEMA.types(),
          Store.Merge.COLLECT,
          new Route.Anywhere(),
          List.of(),
          Optional.of(new Seal("rows", SCHEMA.key(), new Seal.Temporary(), Optional.empty())));

  private final MemoryPool memory = MemoryPool.of(new NativeMemory());
  private final SymbolDictionary symbols = new SymbolDictionary();
  private final RunContext context =
      new RunContext(memory, symbols, RunLimits.forVectorsOf(VECTOR));
  private final ScratchBuffers scratch = new ScratchBuffers(memory, symbols, VECTOR);
  private final Random random = new Random(1);
  private final List<Consumer<Arrangement>> stream = new ArrayList<>();
  private final Set<List<Long>> merged = new HashSet<>();
  private CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);
  private Arrangement store = new Arrangement(STORE, scratch, this);
  private long nextRow;
  private int flushes;

  @Test
  void aBufferThatIsReadInPlaceIsWrittenOnlyIfRowsComeMeanwhile() {
    mergeSome(BUFFER_ROWS / 2);
    int held =
        store
            .readInPlace((_, rows) -> CompletableFuture.completedFuture(rows.orElseThrow().size()))
            .join();
    assertEquals(store.size(), held);
    mergeSome(FEW_ROWS);

    CompletableFuture<Integer> slowReader = new CompletableFuture<>();
    int before = store.size();
    CompletableFuture<Integer> seen =
        store.readInPlace((_, rows) -> slowReader.thenApply(_ -> rows.orElseThrow().size()));
    mergeSome(FEW_ROWS);
    assertEquals(0, flushes);
    slowReader.complete(0);
    assertEquals(List.of(before, 1), List.of(seen.join(), flushes));
    assertEquals(
        merged.size(), store.flushAll().join().stream().mapToLong(run -> run.part().rows()).sum());
  }

  @Test
  void aBufferOutlastsItsReaderAndIsLostIfThatFails() {
    mergeSome(BUFFER_ROWS / 2);
    CompletableFuture<Integer> reader = new CompletableFuture<>();
    var _ = store.readInPlace((_, _) -> reader);
    store.close();
    assertTrue(memory.bytes() > 0);
    reader.completeExceptionally(new IllegalStateException());
    assertEquals(0, memory.bytes());
    assertThrows(RuntimeException.class, store::makeRoom);
  }

  /** A crash keeps any prefix of the stream, and the next owner begins a stream of its own. */
  @Test
  void aRestoredArrangementHoldsEveryCheckpointedRowAndNoOther() {
    for (int crash = 0; crash < 200; crash++) {
      Set<List<Long>> covered = Set.of();
      for (int checkpoints = random.nextInt(9); checkpoints > 0; checkpoints--) {
        if (random.nextInt(4) == 0) {
          stream.clear();
          store.markAllDirty();
        }
        covered = Set.copyOf(merged);
        save(Integer.MAX_VALUE);
        mergeSome(random.nextInt(random.nextBoolean() ? 2 * FEW_ROWS : 2 * BUFFER_ROWS));
      }
      save(random.nextInt(4));
      store.close();
      store = new Arrangement(STORE, scratch, this);
      stream.forEach(section -> section.accept(store));
      stream.clear();
      Set<List<Long>> kept = rows();
      assertTrue(kept.containsAll(covered) && merged.containsAll(kept), "crash " + crash);
      merged.retainAll(kept);
      store.markAllDirty();
    }
    store.close();
    assertEquals(0, memory.bytes());
  }

  @Test
  void aMergedRunTakesThePlaceOfItsRunsAndOfNoLaterOne() {
    mergeSome(BUFFER_ROWS);
    save(Integer.MAX_VALUE);
    mergeSome(2 * BUFFER_ROWS);

    RunSorter all = new RunSorter(SCHEMA, context);
    store
        .flushAll()
        .join()
        .forEach(run ->
            run.open(new RunContext(new NativeMemory(), symbols))
                .cursor(HashRange.ALL)
                .drainTo(all));
    CompletableFuture<StoredRun> part = new CompletableFuture<>();
    store.replaceRunsBy(part);
    mergeSome(BUFFER_ROWS);
    part.complete(
        write(STORE, 0, SCHEMA, () -> all.sorted(RowMerge.SET))
            .whenComplete((_, _) -> all.close())
            .join());
    store.makeRoom();
    assertEquals(2, store.flushAll().join().size());

    save(Integer.MAX_VALUE);
    store = new Arrangement(STORE, scratch, this);
    stream.forEach(section -> section.accept(store));
    assertEquals(merged, rows());
  }

  @Test
  void memoryDoesNotGrowWithTheRows() {
    mergeSome(2 * BUFFER_ROWS - 1);
    long bytes = memory.bytes();
    mergeSome(500 * BUFFER_ROWS);
    assertEquals(bytes, memory.bytes());
    assertEquals(merged, rows());
  }

  @Test
  void checkpointsOfATrickleCutNoRunShort() {
    while (merged.size() < 10 * BUFFER_ROWS) {
      mergeSome(3);
      save(Integer.MAX_VALUE);
    }
    assertEquals(10, flushes);
  }

  @Test
  void aFullBufferWaitsForTheLastOneAndFailsWithIt() {
    disk = new CompletableFuture<>();
    mergeSome(2 * BUFFER_ROWS - 1);
    assertTrue(store.makeRoom());
    mergeSome(1);
    assertFalse(store.makeRoom());
    disk.completeExceptionally(new IOException("no space left"));
    assertThrows(CompletionException.class, store::makeRoom);
  }

  private void mergeSome(int rows) {
    for (int row = 0; row < rows; row++) {
      long key = nextRow % 200 < 100 ? random.nextLong(-9, 9) : random.nextLong();
      long symbol = symbols.intern(Long.toString(key));
      merged.add(List.of(symbol, nextRow));
      store.merge(new long[][] {{symbol}, {nextRow++}}, 1);
      store.makeRoom();
    }
  }

  /** Rows go on arriving meanwhile. */
  private void save(int mostSections) {
    store.beginCheckpoint();
    ByteSink out = new ByteSink();
    for (int sections = 0; sections < mostSections; sections++) {
      if (!store.save(out)) {
        store.takeUnsavedRuns().forEach(run -> stream.add(into -> into.restore(run.join())));
        return;
      }
      byte[] section = out.take();
      stream.add(into -> into.restore(ColumnCodec.reader(section)));
      mergeSome(random.nextInt(20) == 0 ? 1 : 0);
    }
  }

  private Set<List<Long>> rows() {
    return store.flushAll().join().stream()
        .map(run -> run.open(new RunContext(new NativeMemory(), symbols)))
        .map(file -> file.read(0, file.rows()))
        .flatMap(block ->
            IntStream.range(0, block.rows())
                .mapToObj(row -> List.of(block.columns()[0][row], block.columns()[1][row])))
        .collect(Collectors.toSet());
  }

  @Override
  public int fewRows() {
    return FEW_ROWS;
  }

  @Override
  public RunContext context() {
    return context;
  }

  @Override
  public Executor compute() {
    return Runnable::run;
  }

  @Override
  public long mostBufferBytes() {
    return BUFFER_ROWS * 2L * Long.BYTES;
  }

  @Override
  public CompletableFuture<StoredRun> write(
      Store planned, int runNumber, RunSchema schema, Supplier<RowCursor> rows) {
    flushes++;
    try (TableImage image = TableImage.ordered(rows.get(), schema, context)) {
      StoredRun run =
          new StoredRun(
              image.part(1, 0, runNumber),
              Arena.ofAuto()
                  .allocate(image.bytes().byteSize(), Long.BYTES)
                  .copyFrom(image.bytes()));
      return disk.thenApply(_ -> run);
    }
  }
}
