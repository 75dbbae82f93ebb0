package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Reservation;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A row is a symbol, a number and a value. Memory is always short. */
final class SpillingStoreTest {
  private static final int VECTOR = 4;
  private static final List<Type> TYPES = List.of(Type.SYMBOL, Type.NUMBER, Type.NUMBER);

  private final MemoryPool pool = MemoryPool.of(new NativeMemory());
  private final Memory memory =
      new Memory() {
        @Override
        public MemoryBlock allocate(long bytes) {
          return pool.allocate(bytes);
        }

        @Override
        public void free(MemoryBlock block) {
          pool.free(block);
        }

        @Override
        public Reservation reserve() {
          return Reservation.root(() -> 0);
        }
      };
  private final SymbolDictionary symbols = new SymbolDictionary();
  private final FakeFlusher flusher =
      new FakeFlusher(new RunContext(memory, symbols, RunLimits.forVectorsOf(VECTOR)));
  private final ScratchBuffers scratch =
      new ScratchBuffers(new ScratchBuffers(memory, symbols, VECTOR), memory, flusher);
  private final Random random = new Random(1);
  private final List<List<Long>> merged = new ArrayList<>();

  /** For each fact, the first of its firings that no rewind has undone. */
  private final Map<List<Long>, Integer> firedIn = new HashMap<>();

  private final Set<List<Long>> everFired = new HashSet<>();
  private final List<Consumer<SpillingStore>> stream = new ArrayList<>();
  private List<List<Long>> beingFired = List.of();
  private Store.Merge merge = Store.Merge.SET;
  private boolean fires = true;
  private SpillingStore store = newStore();
  private int generation = 1;
  private int firings;

  @ParameterizedTest
  @EnumSource(names = {"SET", "MIN", "MAX"})
  void noFactFiresTwiceAndMemoryAndRunsStayFew(Store.Merge kind) {
    begin(kind, true);
    for (int step = 0; step < 10_000; step++) {
      work(10_000, true);
    }
    fireAll();

    assertEquals(bestOf(merged), held());
    assertEquals(firedIn.size(), firings);
    assertTrue(firedIn.keySet().containsAll(held()));
    assertTrue(pool.bytes() < 4L * held().size(), pool.bytes() + " bytes");
    assertTrue(store.runs().join().size() < 24);
  }

  /** A crash keeps any prefix of the stream, and the next owner begins a stream of its own. */
  @ParameterizedTest
  @EnumSource(names = {"SET", "MIN", "MAX"})
  void everyFactFiresAfterAnyRewindsAndRestores(Store.Merge kind) {
    for (int trial = 0; trial < 150; trial++) {
      begin(kind, true);
      for (int crashes = random.nextInt(3); crashes >= 0; crashes--) {
        workUntilACrash();
      }
      fireAll();
      assertEquals(bestOf(merged), held(), "trial " + trial);
      assertTrue(firedIn.keySet().containsAll(held()), "trial " + trial);
    }
    begin(kind, true);
    assertEquals(0, pool.bytes());
  }

  @ParameterizedTest
  @EnumSource(names = {"SET", "MIN", "MAX"})
  void repeatsThatDoNotFireDoNotFillTheDisk(Store.Merge kind) {
    begin(kind, false);
    for (int step = 0; step < 100_000; step++) {
      work(200, true);
    }

    assertEquals(bestOf(merged), held());
    assertTrue(flusher.rowsWritten < merged.size() / 8, flusher.rowsWritten + " rows");
  }

  @ParameterizedTest
  @EnumSource(names = {"SET", "MIN", "MAX"})
  void factsLeaveMemoryEvenIfNoneHasFired(Store.Merge kind) {
    begin(kind, true);
    for (int step = 0; step < 5_000; step++) {
      mergeSome(1_000_000);
      background(true);
    }
    assertTrue(store.memtableFacts().size() < 200);

    fireAll();
    assertTrue(firedIn.keySet().containsAll(bestOf(merged)));
  }

  @Test
  void aSetThatOutgrowsItsFiringHoldsFewFactsTwice() {
    flusher.fewRows = 64 * VECTOR;
    begin(Store.Merge.SET, true);
    while (merged.size() < 2_000) {
      for (int child = 0; child < 16; child++) {
        mergeSome(Integer.MAX_VALUE);
      }
      fire();
      background(true);
      finishTasks();
      store.poll();
      while (store.scanRuns() > 0) {}
    }
    assertTrue(store.hasSpilled());
    assertTrue(store.size() < merged.size() * 5 / 4, store.size() + " of " + merged.size());
  }

  @Test
  void aFactThatImprovesWhileItFiresAndIsThenFlushedFiresAgain() {
    for (int trial = 0; trial < 2; trial++) {
      begin(Store.Merge.MIN, true);
      merge(List.of(List.of(symbols.intern("s"), -1L, 9L)));
      fire();
      for (int step = 0; step < 100; step++) {
        mergeSome(1_000_000);
      }
      // It is either among the best facts, which stay, or among the worst.
      List<Long> improved = List.of(symbols.intern("s"), -1L, trial % 2 == 0 ? -9L : 8L);
      merge(List.of(improved));
      store.flush();

      fireAll();
      assertTrue(firedIn.containsKey(improved));
    }
  }

  private void workUntilACrash() {
    int covered = 0;
    int missedRewind = Integer.MAX_VALUE;
    for (int checkpoints = random.nextInt(12); checkpoints >= 0; checkpoints--) {
      for (int steps = random.nextInt(60); steps > 0; steps--) {
        work(300, true);
      }
      if (random.nextInt(3) == 0) {
        missedRewind = Math.min(missedRewind, rewind(Integer.MAX_VALUE));
      }
      if (random.nextInt(5) == 0 && checkpoints > 0) {
        stream.clear();
        store.markAllDirty();
      }
      int before = merged.size();
      if (save(checkpoints > 0 ? Integer.MAX_VALUE : random.nextInt(4))) {
        covered = before;
        missedRewind = Integer.MAX_VALUE;
      }
    }
    store.close();
    store = newStore();
    stream.forEach(section -> section.accept(store));
    stream.clear();
    store.markAllDirty();
    rewind(missedRewind);
    merged.subList(covered, merged.size()).forEach(row -> merge(List.of(row)));
  }

  /** Says whether the checkpoint ended. The store works on meanwhile. */
  private boolean save(int mostSections) {
    List<SequentialPending.Mark> marks =
        store.pending() instanceof SequentialPending cursor ? cursor.marks() : List.of();
    store.beginCheckpoint();
    for (int sections = 0; sections < mostSections; sections++) {
      ByteSink out = new ByteSink();
      if (!store.save(out)) {
        finishTasks();
        store.takeUnsavedRuns().forEach(run -> stream.add(into -> into.restore(run.join())));
        stream.add(into -> {
          into.completeRestoredCheckpoint();
          if (into.pending() instanceof SequentialPending cursor) {
            cursor.restore(marks);
          }
        });
        return true;
      }
      byte[] section = out.take();
      stream.add(into -> into.restore(ColumnCodec.reader(section)));
      work(300, false);
    }
    return false;
  }

  private int rewind(int atMost) {
    int point =
        Math.min(atMost, Math.max(0, generation - random.nextInt(random.nextBoolean() ? 5 : 100)));
    store.rewindRuns(point);
    store.pending().rewind(point, point + random.nextInt(3));
    firedIn.values().removeIf(stamp -> stamp > point);
    beingFired = List.of();
    generation++;
    return point;
  }

  /** A firing stays under way from one call to the next. */
  private void work(int keys, boolean mayFlush) {
    mergeSome(keys);
    if (fires) {
      fire();
    }
    background(mayFlush);
  }

  private void background(boolean mayFlush) {
    if (random.nextBoolean()) {
      flusher.runOne();
    }
    store.poll();
    if (mayFlush && store.needsFlush() && !store.isFlushing()) {
      store.flush();
    }
    store.scanRuns();
  }

  private void fire() {
    if (!beingFired.isEmpty()) {
      store.pending().fired(generation);
      beingFired.forEach(fact -> firedIn.putIfAbsent(fact, generation));
      firings += beingFired.size();
      everFired.addAll(beingFired);
    }
    generation += random.nextInt(4) == 0 ? 1 : 0;
    long[][] columns = new long[TYPES.size()][VECTOR];
    beingFired = rows(columns, store.pending().isDue() ? store.pending().take(VECTOR, columns) : 0);
    if (store.pending().takenOnlyForRestored()) {
      assertTrue(everFired.containsAll(beingFired));
    }
  }

  private void fireAll() {
    do {
      fire();
      background(true);
      finishTasks();
      store.poll();
    } while (!beingFired.isEmpty() || store.pending().count() + store.unscanned() > 0);
  }

  private void finishTasks() {
    while (flusher.runOne()) {}
  }

  private void mergeSome(int keys) {
    List<List<Long>> rows = new ArrayList<>();
    for (int left = random.nextInt(VECTOR); left >= 0; left--) {
      rows.add(
          List.of(
              symbols.intern("s" + random.nextInt(2)),
              random.nextLong(keys),
              random.nextLong(-2, 2)));
    }
    merged.addAll(rows);
    merge(rows);
  }

  private void merge(List<List<Long>> rows) {
    long[][] columns = new long[TYPES.size()][];
    Arrays.setAll(columns, column -> rows.stream().mapToLong(row -> row.get(column)).toArray());
    store.merge(columns, rows.size());
  }

  private Set<List<Long>> held() {
    finishTasks();
    List<List<Long>> all = new ArrayList<>();
    RowList.Sink sink = (columns, count) -> all.addAll(rows(columns, count));
    store.memtableFacts().forEachBlock(0, sink);
    store
        .runs()
        .join()
        .forEach(run ->
            run.open(new RunContext(new NativeMemory(), symbols))
                .cursor(HashRange.ALL)
                .drainTo(sink));
    return bestOf(all);
  }

  private Set<List<Long>> bestOf(List<List<Long>> rows) {
    Map<List<Long>, List<Long>> best = new HashMap<>();
    for (List<Long> row : rows) {
      best.merge(
          merge == Store.Merge.SET ? row : row.subList(0, 2),
          row,
          (old, fresh) ->
              (fresh.getLast() < old.getLast()) == (merge == Store.Merge.MIN) ? fresh : old);
    }
    return new HashSet<>(best.values());
  }

  private static List<List<Long>> rows(long[][] columns, int count) {
    return IntStream.range(0, count)
        .mapToObj(row -> List.of(columns[0][row], columns[1][row], columns[2][row]))
        .toList();
  }

  private void begin(Store.Merge kind, boolean firing) {
    store.close();
    finishTasks();
    merge = kind;
    fires = firing;
    store = newStore();
    merged.clear();
    firedIn.clear();
    everFired.clear();
  }

  private SpillingStore newStore() {
    Store planned =
        new Store("facts", TYPES, merge, new Route.Anywhere(), List.of(), Optional.empty());
    return (SpillingStore) StoreState.of(planned, fires, Optional.empty(), scratch);
  }
}
