package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class StoreStateTest {
  private static final int VECTOR = 64;

  private final ScratchBuffers scratch =
      new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), VECTOR);

  @Test
  void eachKeyFiresOnceWithItsLeastValueAndTheLeastGoFirst() {
    StoreState store = store(Merge.MIN);
    Map<Long, Long> least = new HashMap<>();
    Random random = new Random(1);
    for (int batch = 0; batch < 3000; batch++) {
      long[][] rows = {
        random.longs(VECTOR, -20_000, 20_000).toArray(), random.longs(VECTOR).toArray()
      };
      for (int i = 0; i < VECTOR; i++) {
        least.merge(rows[0][i], rows[1][i], Math::min);
      }
      store.merge(rows, VECTOR);
    }
    long floor = Long.MIN_VALUE;
    while (store.pending().count() > 0) {
      Map<Long, Long> fired = fire(store, VECTOR, 1);
      TreeSet<Long> values = new TreeSet<>(fired.values());
      assertTrue(values.first() >= floor);
      floor = values.last();
      fired.forEach((key, value) -> assertEquals(least.remove(key), value));
    }
    assertEquals(Map.of(), least);
  }

  @Test
  void everBetterValuesStillFireFirst() {
    StoreState store = store(Merge.MAX);
    for (long key = 0; key < 100_000; key++) {
      merge(store, key, key);
      if (key % 200 == 199) {
        assertTrue(fire(store, 32, 1).containsKey(key));
      }
    }
  }

  @Test
  void symbolsFireBestFirstAndOnceThoughTheyImproveWithinOneRank() {
    StoreState store = StoreState.of(Merge.MIN, List.of(Type.NUMBER, Type.SYMBOL), true, scratch);
    for (int key = 0; key < 1000; key++) {
      merge(store, key, scratch.symbols.intern("zebra" + key));
    }
    merge(store, 500, scratch.symbols.intern("aardvark 2"));
    merge(store, 500, scratch.symbols.intern("aardvark 1"));
    assertEquals(scratch.symbols.intern("aardvark 1"), fire(store, 32, 1).get(500L));
    while (store.pending().count() > 0) {
      assertFalse(fire(store, 32, 1).containsKey(500L));
    }
  }

  @Test
  void factsBeyondTheHorizonWaitAndThoseOvertakenWithinItAreCounted() {
    StoreState store = store(Merge.MIN);
    FiringQueue firingQueue = (FiringQueue) store.pending();
    for (long key = 0; key < 10; key++) {
      merge(store, key, 10 * key);
    }
    firingQueue.setHorizon(25);
    assertEquals(Set.of(0L, 1L, 2L), fire(store, VECTOR, 1).keySet());
    assertFalse(firingQueue.isDue());
    assertEquals(7, firingQueue.count());
    merge(store, 2, 19);
    merge(store, 9, 80);
    assertEquals(new FrontierStats(0, 20, 3, 1, 1, true, false), firingQueue.setHorizon(15));
    assertEquals(
        new FrontierStats(19, Long.MIN_VALUE, 0, 0, 0, false, false), firingQueue.setHorizon(19));
  }

  @Test
  void factsThatFireByAgeFireOnceEachAndOldestFirst() {
    StoreState store = store(Merge.MAX);
    FiringQueue firingQueue = (FiringQueue) store.pending();
    merge(store, 0, 1);
    merge(store, 0, 2);
    firingQueue.setHorizon(Long.MIN_VALUE);
    firingQueue.orderByAge();
    assertEquals(Map.of(0L, 2L), fire(store, VECTOR, 1));
    for (long key = 1; key < 500; key++) {
      merge(store, key, key);
    }
    merge(store, 0, 3);
    merge(store, 0, 4);
    Map<Long, Long> first = fire(store, 40, 2);
    assertEquals(4, first.get(0L));
    assertTrue(first.keySet().stream().allMatch(key -> key < 40), first::toString);
    assertEquals(500 - first.size(), firingQueue.count());
  }

  @Test
  void aFactThatImprovesWhileItFiresIsStillPending() {
    StoreState store = store(Merge.MIN);
    merge(store, 7, 10);
    store.pending().take(1, new long[2][VECTOR]);
    merge(store, 7, 4);
    store.pending().fired(1);
    assertEquals(Map.of(7L, 4L), fire(store, 1, 2));
  }

  @Test
  void aRewindGivesBackWhatWasFiredAfterItsPointOrOnlyHalfFired() {
    for (Merge merge : List.of(Merge.MIN, Merge.SET, Merge.COUNT)) {
      StoreState store = store(merge);
      for (int generation = 1; generation <= 3; generation++) {
        merge(store, generation, 5);
        fire(store, 1, generation);
      }
      merge(store, 4, 5);
      store.pending().take(1, new long[2][VECTOR]);
      store.pending().rewind(2, 2);
      assertEquals(Set.of(3L, 4L), fire(store, VECTOR, 9).keySet(), merge.name());
    }
  }

  @Test
  void aRewindGoesThroughALargeStoreInSteps() {
    StoreState store = store(Merge.MIN);
    int facts = 10 * VECTOR;
    for (int key = 0; key < facts; key++) {
      merge(store, key, 5);
      fire(store, 1, 1 + key % 2);
    }
    PendingFacts pending = store.pending();
    for (int step = 1; step <= 10; step++) {
      assertTrue(pending.rewindScansFacts(1));
      assertEquals(0, pending.prepareRewind(1, 1, VECTOR));
      assertEquals(step * VECTOR / 2, pending.count());
    }
    assertFalse(pending.rewindScansFacts(1));
    assertEquals(facts / 2, pending.rewind(1, 1));
  }

  @Test
  void oneStepDoesNotEvictAWholeMemtable() {
    Memtable store = (Memtable) store(Merge.MIN);
    int facts = 1_000 * VECTOR;
    for (int key = 0; key < facts; key++) {
      merge(store, key, 5);
      fire(store, 1, 1);
    }
    int[] evicted = {0};
    store.evict((_, count) -> evicted[0] += count).close();
    ExpectedFailure.of(
        "bugs/hash-tables-grow-in-one-step.md",
        "one step evicted",
        () -> assertTrue(evicted[0] < facts, "one step evicted " + evicted[0] + " facts"));
  }

  @Test
  void onlyFactsFiredUpToTheAheadMarkAreForThoseBehind() {
    StoreState store = store(Merge.SET);
    for (int generation = 1; generation <= 3; generation++) {
      merge(store, generation, 0);
      fire(store, 1, generation);
    }
    PendingFacts pending = store.pending();
    pending.rewind(1, 2);
    assertEquals(1, pending.take(VECTOR, new long[2][VECTOR]));
    assertTrue(pending.takenOnlyForRestored());
    pending.fired(9);
    assertEquals(1, pending.take(VECTOR, new long[2][VECTOR]));
    assertFalse(pending.takenOnlyForRestored());
  }

  @Test
  void aSecondRewindDoesNotForgetWhatOnlyThoseBehindLack() {
    StoreState store = store(Merge.SET);
    merge(store, 1, 0);
    fire(store, 1, 5);
    store.pending().rewind(0, 5);
    store.pending().rewind(0, 0);
    assertEquals(1, store.pending().take(VECTOR, new long[2][VECTOR]));
    assertTrue(store.pending().takenOnlyForRestored());
  }

  @Test
  void aCountThatOutranItsSavedWitnessesIsRestoredLowerAndPending() {
    StoreState store = store(Merge.COUNT);
    merge(store, 7, 100);
    merge(store, 7, 100);
    store.beginCheckpoint();
    merge(store, 7, 101);
    assertEquals(Map.of(7L, 2L), fire(store, 1, 1));

    StoreState restored = store(Merge.COUNT);
    sections(store).forEach(restored::restore);
    restored.pending().rewind(1, 1);
    assertEquals(Map.of(7L, 1L), fire(restored, 1, 2));
  }

  @Test
  void aTotalTakesEachSlicesGreatestCountOnceHoweverItIsReplayed() {
    List<Type> types = List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER);
    StoreState store = StoreState.of(Merge.TOTAL, types, true, scratch);
    store.merge(new long[][] {{7, 7, 7, 7, 8}, {0, 1, 0, 0, 0}, {5, 2, 9, 3, 1}}, 5);
    assertEquals(Map.of(7L, 11L, 8L, 1L), fire(store, VECTOR, 1));
    store.merge(new long[][] {{7}, {1}, {2}}, 1);
    assertEquals(0, store.pending().count());

    StoreState restored = StoreState.of(Merge.TOTAL, types, true, scratch);
    store.beginCheckpoint();
    sections(store).forEach(restored::restore);
    store.merge(new long[][] {{7}, {1}, {4}}, 1);
    store.beginCheckpoint();
    sections(store).forEach(restored::restore);
    restored.pending().rewind(1, 1);
    assertEquals(Map.of(7L, 13L), fire(restored, VECTOR, 2));
  }

  @Test
  void aRewindReachesTheBackup() {
    StoreState store = store(Merge.MIN);
    StoreState backup = store(Merge.MIN);
    merge(store, 7, 10);
    fire(store, 1, 5);
    store.beginCheckpoint();
    sections(store).forEach(backup::restore);
    assertEquals(0, backup.pending().rewind(5, 5));

    store.pending().rewind(4, 4);
    store.beginCheckpoint();
    sections(store).forEach(backup::restore);
    backup.pending().rewind(99, 99);
    assertEquals(Map.of(7L, 10L), fire(backup, 1, 100));
  }

  private StoreState store(Merge merge) {
    return StoreState.of(merge, List.of(Type.NUMBER, Type.NUMBER), true, scratch);
  }

  private static void merge(StoreState store, long key, long value) {
    store.merge(new long[][] {{key}, {value}}, 1);
  }

  private static Map<Long, Long> fire(StoreState store, int limit, int generation) {
    assertTrue(store.pending().count() > 0);
    long[][] facts = new long[2][VECTOR];
    int count = store.pending().take(limit, facts);
    store.pending().fired(generation);
    Map<Long, Long> fired = new HashMap<>();
    for (int i = 0; i < count; i++) {
      fired.put(facts[0][i], facts[1][i]);
    }
    return fired;
  }

  private static List<ByteBuffer> sections(StoreState store) {
    List<ByteBuffer> sections = new ArrayList<>();
    for (ByteSink out = new ByteSink(); store.save(out); ) {
      sections.add(ColumnCodec.reader(out.take()));
    }
    return sections;
  }
}
