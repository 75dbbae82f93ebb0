package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.FloodSize;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunList;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.accrete.runtime.port.Rewind;
import org.junit.jupiter.api.Test;

/** A store with a key of two columns, beside an index that has them in the other order. */
class IndexedFactsTest {
  private static final int VECTOR = 8;
  private static final int INDEXED = 100;
  private static final List<Type> TYPES = List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER);

  private final SymbolDictionary symbols = new SymbolDictionary();
  private final Random random = new Random(1);
  private final Map<List<Long>, Long> least = new HashMap<>();

  @Test
  void holdsAndFiresTheLeastValuesWhetherTheIndexHasTheirKeysOrNot() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    Map<List<Long>, Long> fired = new HashMap<>();
    for (int generation = 1; generation <= 40; generation++) {
      // Values outgrow four bytes half way through.
      mergeSome(store, 50, generation < 20 ? 1_000 : Long.MAX_VALUE);
      fired.putAll(fireAll(store, generation));
      assertEquals(least, facts(store));
      assertEquals(least, fired);
    }
  }

  @Test
  void aRestoredStoreFiresAgainJustWhatARewindGivesBack() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    mergeSome(store, 500, 1_000);
    fireAll(store, 1);
    mergeSome(store, 100, 1_000);
    Map<List<Long>, Long> late = fireAll(store, 2);

    StoreState backup = store(new NativeMemory(), Optional.of(index()));
    store.markAllDirty();
    checkpoint(store, backup);
    backup.pending().rewind(1, 1);
    assertEquals(least, facts(backup));
    assertEquals(late, fireAll(backup, 3));
  }

  @Test
  void spilledSlotsAreSavedAsRunsAndTheirLaterChangesAsSections() {
    FakeFlusher flusher = new FakeFlusher(new RunContext(new NativeMemory(), symbols));
    StoreState store = spilledStore(flusher);
    StoreState backup = spilledStore(flusher);
    mergeSome(store, 500, Long.MAX_VALUE);
    fireAll(store, 1);

    saveImage(store, backup, flusher, 1);

    Map<List<Long>, Long> late = fireAll(store, 2);
    checkpoint(store, backup);
    backup.pending().rewind(1, 1);

    assertTrue(flusher.rowsWritten > 1_000 && store.takeUnsavedRuns().isEmpty());
    assertEquals(least, facts(backup));
    assertEquals(late, fireAll(backup, 3));
  }

  @Test
  void factsThatArePendingInAnImageFireThoughNoSectionFollows() {
    FakeFlusher flusher = new FakeFlusher(new RunContext(new NativeMemory(), symbols));
    StoreState store = spilledStore(flusher);
    StoreState backup = spilledStore(flusher);
    for (int key = 0; key < 1_000; key++) {
      store.merge(new long[][] {{key / INDEXED}, {2L * (key % INDEXED)}, {5}}, 1);
    }
    saveImage(store, backup, flusher, 0);

    backup.pending().rewind(1, 1);
    assertEquals(1_000, fireAll(backup, 2).size());
  }

  private void saveImage(
      StoreState store, StoreState backup, FakeFlusher flusher, int vectorsPerStep) {
    store.markAllDirty();
    store.beginCheckpoint();
    while (store.hasRunsToCut()) {
      store.cutRuns();
      flusher.runOne();
      mergeSome(store, vectorsPerStep, Long.MAX_VALUE);
    }
    for (ByteSink out = new ByteSink(); store.save(out); ) {
      backup.restore(ColumnCodec.reader(out.take()));
    }
    store.takeUnsavedRuns().forEach(run -> backup.restore(run.join()));
    while (backup.loadRuns()) {}
  }

  private StoreState spilledStore(RunFlusher flusher) {
    Memory memory = new SpilledMemory();
    ScratchBuffers scratch =
        new ScratchBuffers(new ScratchBuffers(memory, symbols, VECTOR), memory, flusher);
    StoreState store = new BestValueStore(TYPES, Merge.MIN, true, Optional.of(index()), scratch);
    store.enableImages(
        new Store("facts", TYPES, Merge.MIN, new Route.Anywhere(), List.of(), Optional.empty()));
    return store;
  }

  @Test
  void takesLessThanHalfTheMemoryOfAHashTable() {
    assertTrue(2 * bytesForEveryKey(Optional.of(index())) < bytesForEveryKey(Optional.empty()));
  }

  @Test
  void factsThatFireByAgeKeepTheirAgeWhenTheyImproveOrMove() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    ((FiringQueue) store.pending()).orderByAge();
    for (int key = 0; key < 1_000; key++) {
      store.merge(new long[][] {{key / INDEXED}, {2L * (key % INDEXED)}, {5}}, 1);
    }
    fireAll(store, 1);
    for (int key = 999; key >= 0; key--) {
      store.merge(new long[][] {{key / INDEXED}, {2L * (key % INDEXED)}, {4}}, 1);
    }
    long[][] first = new long[3][VECTOR];
    store.pending().take(1, first);

    assertEquals(0, first[0][0]);
  }

  @Test
  void aFewFactsTakeNoMemoryForTheOtherKeysEvenWhenCheckpointed() {
    MemoryPool memory = MemoryPool.of(new NativeMemory());
    StoreState store = store(memory, Optional.of(index()));
    mergeSome(store, 2, 1_000);
    fireAll(store, 1);
    checkpoint(store, store(new NativeMemory(), Optional.of(index())));

    assertTrue(memory.bytes() < INDEXED * INDEXED / 4, memory.bytes() + " bytes");
  }

  @Test
  void aCheckpointHoldsNoKeysThatTheIndexHas() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    for (int key = 0; key < INDEXED * INDEXED; key++) {
      store.merge(new long[][] {{key / INDEXED}, {2L * (key % INDEXED)}, {5}}, 1);
    }
    fireAll(store, 1);
    int headersOfASection = 2 * Integer.BYTES + 3 * (2 + Long.BYTES);

    long bytes = checkpoint(store, store(new NativeMemory(), Optional.of(index())));

    assertEquals(
        (long) INDEXED * INDEXED / VECTOR * (headersOfASection + VECTOR / Byte.SIZE), bytes);
  }

  @Test
  void aCheckpointDuringWhichTheFactsMoveStillHoldsAllThatCameBeforeIt() {
    for (int vectors = 4; vectors < 80; vectors += 5) {
      least.clear();
      StoreState store = store(new NativeMemory(), Optional.of(index()));
      StoreState backup = store(new NativeMemory(), Optional.of(index()));
      mergeSome(store, vectors, 1_000);
      Set<List<Long>> before = Set.copyOf(least.keySet());
      store.beginCheckpoint();
      for (ByteSink out = new ByteSink(); store.save(out); mergeSome(store, 1, 1_000)) {
        backup.restore(ColumnCodec.reader(out.take()));
      }

      assertTrue(facts(backup).keySet().containsAll(before));
    }
  }

  @Test
  void aSweepFiresForRestoredPartitionsOnlyWhatTheOthersAreKnownToHave() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    mergeSome(store, 20, 1_000);
    Map<List<Long>, Long> covered = fireAll(store, 1);
    mergeSome(store, 20, 1_000);
    fireAll(store, 2);
    store.pending().rewind(Rewind.NOTHING, 1);
    // The facts move to a dense array, and some of them improve, before the sweep begins.
    mergeSome(store, 2_000, 1_000);
    covered.entrySet().retainAll(least.entrySet());
    Map<List<Long>, Long> others = new HashMap<>(least);
    others.keySet().removeAll(covered.keySet());

    assertEquals(Map.of(true, covered, false, others), fireByRestriction(store, 3));
  }

  @Test
  void aShortRewindLooksOnlyAtTheFactsThatFiredSince() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    mergeSome(store, 5_000, 1_000);
    fireAll(store, 1);
    mergeSome(store, 20, 1_000);
    Map<List<Long>, Long> covered = fireAll(store, 2);
    mergeSome(store, 20, 1_000);
    Map<List<Long>, Long> late = fireAll(store, 3);
    covered.keySet().removeAll(late.keySet());

    int places = Integer.MAX_VALUE - store.pending().prepareRewind(1, 2, Integer.MAX_VALUE);
    assertTrue(places < least.size() / 10, places + " places");
    assertEquals(covered.size() + late.size(), store.pending().rewind(1, 2));
    assertEquals(Map.of(true, covered, false, late), fireByRestriction(store, 4));
  }

  @Test
  void rewindsOfAnyLengthGiveBackJustWhatFiredAfterTheirPoints() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    Map<List<Long>, Integer> firedIn = new HashMap<>();
    for (int generation = 2; generation < 400; generation += 2) {
      int current = generation;
      mergeSome(store, random.nextInt(random.nextInt(10) == 0 ? 400 : 30), 1_000);
      fireAll(store, current).keySet().forEach(key -> firedIn.put(key, current));
      int point = Math.max(0, current - random.nextInt(random.nextBoolean() ? 3 : 12));
      while (store.pending().prepareRewind(point, point + 1, 50) == 0) {
        assertTrue(store.pending().count() <= least.size());
      }
      store.pending().rewind(point, point + 1);
      Set<List<Long>> expected = new HashSet<>(firedIn.keySet());
      expected.removeIf(key -> firedIn.getOrDefault(key, 0) <= point);
      assertEquals(expected, fireAll(store, current + 1).keySet());
      expected.forEach(key -> firedIn.put(key, current + 1));
    }
  }

  @Test
  void aSweepThatWasCutShortGoesOnAfterARestoreAndALaterRewind() {
    StoreState store = store(new NativeMemory(), Optional.of(index()));
    StoreState backup = store(new NativeMemory(), Optional.of(index()));
    mergeSome(store, 500, 1_000);
    fireAll(store, 1);
    checkpoint(store, backup);
    store.pending().rewind(Rewind.NOTHING, 1);
    checkpoint(store, backup);
    backup.pending().rewind(2, 2);

    assertEquals(Map.of(true, least), fireByRestriction(backup, 3));
  }

  /** Returns its size in bytes. */
  private static long checkpoint(StoreState store, StoreState backup) {
    long bytes = 0;
    store.beginCheckpoint();
    for (ByteSink out = new ByteSink(); store.save(out); ) {
      bytes += out.size();
      backup.restore(ColumnCodec.reader(out.take()));
    }
    return bytes;
  }

  private long bytesForEveryKey(Optional<IndexKeys> index) {
    MemoryPool memory = MemoryPool.of(new NativeMemory());
    StoreState store = store(memory, index);
    for (int key = 0; key < INDEXED * INDEXED; key++) {
      store.merge(new long[][] {{key / INDEXED}, {2L * (key % INDEXED)}, {key}}, 1);
      fireAll(store, 1);
    }
    return memory.bytes();
  }

  private StoreState store(Memory memory, Optional<IndexKeys> index) {
    return new BestValueStore(
        TYPES, Merge.MIN, true, index, new ScratchBuffers(memory, symbols, VECTOR));
  }

  @Test
  void aRewindLooksForCentresOnlyIfSomeKeyHasNoCell() {
    ScratchBuffers buffers = new ScratchBuffers(new NativeMemory(), symbols, VECTOR);
    try (FirstValueStore cells =
        new FirstValueStore(TYPES, Optional.of(index()), (_, _) -> {}, buffers)) {
      PendingCentres centres = new PendingCentres(cells, 0, new FloodSize(1, 100, 0), () -> 1);
      cells.setExpectsCentres(true);
      for (int key = 0; key < INDEXED * INDEXED; key++) {
        centres.rewind(1, 1);
        assertEquals(INDEXED * INDEXED, centres.count());
        cells.merge(new long[][] {{key / INDEXED}, {2L * (key % INDEXED)}, {5}}, 1);
        cells.settleSomeOffers();
      }
      centres.rewind(1, 1);
      assertEquals(0, centres.count());
      cells.merge(new long[][] {{0}, {0}, {6}}, 1);
      assertTrue(cells.hasOffersDue(), "an offer waits for centres that will not come");
    }
  }

  @Test
  void centresKeepTheirNumbersWhenTheirFiringIsGivenUp() {
    ScratchBuffers buffers = new ScratchBuffers(new NativeMemory(), symbols, 8);
    try (FirstValueStore cells =
        new FirstValueStore(TYPES, Optional.of(index()), (_, _) -> {}, buffers)) {
      PendingCentres centres = new PendingCentres(cells, 0, new FloodSize(1, 100, 0), () -> 0);
      var _ = centres.admit(true);
      long[][] offers = new long[3][4];
      assertEquals(4, centres.take(4, offers));
      String first = Arrays.deepToString(offers);
      cells.merge(offers, 2);
      cells.beginCheckpoint();

      centres.putBack();

      assertEquals(4, centres.take(4, offers));
      assertEquals(first, Arrays.deepToString(offers));
    }
  }

  @Test
  void aLargeFloodBeginsOnlyItsScoutsUntilWorkIsShort() {
    ScratchBuffers buffers = new ScratchBuffers(new NativeMemory(), symbols, 64);
    try (FirstValueStore cells =
        new FirstValueStore(TYPES, Optional.of(index()), (_, _) -> {}, buffers)) {
      FloodSize size = FloodSize.of(1e9, 2, 100);
      PendingCentres centres = new PendingCentres(cells, 1, size, () -> 0);
      long[][] offers = new long[3][64];
      var _ = centres.admit(false);
      assertEquals(size.scouts(), centres.take(64, offers));
      assertEquals(2 * size.scouts() - 1, size.scoutOf(offers[2][size.scouts() - 1]));
      centres.fired(0);
      cells.merge(offers, 1);
      assertTrue(cells.hasOffersDue(), "a scout waits for centres that wait for it");

      var _ = centres.admit(false);
      assertFalse(centres.isDue());
      var _ = centres.admit(true);
      assertTrue(centres.take(64, offers) > 0);
      assertEquals(-1, size.scoutOf(offers[2][0]));
    }
  }

  @Test
  void contactsConnectEachOfferToItsVertexAndScoutsLeaveOnlyAForest() {
    FloodSize size = FloodSize.of(1e9, 5, 100);
    Map<Long, Long> parents = new HashMap<>();
    int[] amongScouts = {0};
    RowList.Sink contacts =
        (pairs, count) -> {
          for (int i = 0; i < count; i++) {
            boolean areScouts = size.scoutOf(pairs[0][i]) >= 0 && size.scoutOf(pairs[1][i]) >= 0;
            amongScouts[0] += areScouts ? 1 : 0;
            long root = rootOf(pairs[0][i], parents);
            assertEquals(root % 2, pairs[1][i] % 2, "a contact joins two components");
            parents.put(root, rootOf(pairs[1][i], parents));
          }
        };
    ScratchBuffers buffers = new ScratchBuffers(new NativeMemory(), symbols, VECTOR);
    try (FirstValueStore cells =
        new FirstValueStore(TYPES, Optional.of(index()), contacts, buffers)) {
      cells.setNumbering(size, 0);
      Random random = new Random(1);
      for (int offer = 0; offer < 5000; offer++) {
        // Even vertices and cells are one component, and odd ones another.
        long vertex = random.nextInt(INDEXED * INDEXED / 8);
        long cell = size.cell(random.nextInt(5), 1000, 2L * random.nextInt(6));
        cell += (cell + vertex) % 2;
        cells.merge(new long[][] {{vertex / INDEXED}, {2 * (vertex % INDEXED)}, {cell}}, 1);
        cells.settleSomeOffers();
        long held = cells.facts.value(numberOf(cells, vertex));
        assertEquals(rootOf(cell, parents), rootOf(held, parents));
      }
      assertEquals(5 * size.scouts() - 2, amongScouts[0]);
    }
  }

  private static int numberOf(FirstValueStore cells, long vertex) {
    int[] found = new int[1];
    cells.facts.findOrAdd(new long[][] {{vertex / INDEXED}, {2 * (vertex % INDEXED)}}, 1, found);
    return found[0];
  }

  private static long rootOf(long cell, Map<Long, Long> parents) {
    long parent = parents.getOrDefault(cell, cell);
    return parent == cell ? cell : rootOf(parent, parents);
  }

  /** Has the keys whose second column is even, as its columns 2 and 0. */
  private IndexKeys index() {
    Memory memory = new NativeMemory();
    Rows rows = new Rows(memory, 3);
    for (int key = 0; key < INDEXED * INDEXED; key++) {
      rows.append(new long[][] {{2L * (key % INDEXED)}, {7}, {key / INDEXED}}, 1);
    }
    List<Integer> key = List.of(0, 2);
    try (TableImage image =
        TableImage.sorted(
            RowCursor.of(rows),
            new RunSchema(TYPES, key),
            RowMerge.ALL,
            new RunContext(memory, symbols))) {
      TableFile file = TableFile.open(image.part(1, 0, 0), image.bytes(), symbols);
      Table table = new Table(1, TYPES, new Route.Hashed(key), key, Statistics.EMPTY);
      return new IndexKeys(RunList.of(List.of(file)), new KeyedProbe(table, List.of(1, 0)));
    }
  }

  private void mergeSome(StoreState store, int vectors, long bound) {
    for (int vector = 0; vector < vectors; vector++) {
      long[][] rows = new long[3][VECTOR];
      for (int i = 0; i < VECTOR; i++) {
        boolean repeats = i > 0 && random.nextInt(4) == 0;
        rows[0][i] = repeats ? rows[0][i - 1] : random.nextInt(INDEXED);
        rows[1][i] = repeats ? rows[1][i - 1] : random.nextInt(2 * INDEXED);
        rows[2][i] = random.nextLong(-bound, bound);
        least.merge(List.of(rows[0][i], rows[1][i]), rows[2][i], Math::min);
      }
      store.merge(rows, VECTOR);
    }
  }

  private static Map<List<Long>, Long> fireAll(StoreState store, int generation) {
    Map<List<Long>, Long> fired = new HashMap<>();
    fireByRestriction(store, generation).values().forEach(fired::putAll);
    return fired;
  }

  /** The facts that fire, by whether they do so only for restored partitions. */
  private static Map<Boolean, Map<List<Long>, Long>> fireByRestriction(
      StoreState store, int generation) {
    Map<Boolean, Map<List<Long>, Long>> fired = new HashMap<>();
    long[][] rows = new long[3][VECTOR];
    for (PendingFacts pending = store.pending(); pending.count() > 0; pending.fired(generation)) {
      int count = pending.take(VECTOR, rows);
      putAll(
          rows, count, fired.computeIfAbsent(pending.takenOnlyForRestored(), _ -> new HashMap<>()));
    }
    return fired;
  }

  private static Map<List<Long>, Long> facts(StoreState store) {
    Map<List<Long>, Long> facts = new HashMap<>();
    store.facts().forEachBlock(0, (rows, count) -> putAll(rows, count, facts));
    assertEquals(store.facts().size(), facts.size());
    return facts;
  }

  private static void putAll(long[][] rows, int count, Map<List<Long>, Long> facts) {
    for (int i = 0; i < count; i++) {
      facts.put(List.of(rows[0][i], rows[1][i]), rows[2][i]);
    }
  }
}
