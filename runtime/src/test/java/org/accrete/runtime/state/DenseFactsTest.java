package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.table.RowGrouper;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.accrete.core.table.TableWriter;
import org.accrete.runtime.memory.MemoryAccount;
import org.junit.jupiter.api.Test;

/** A store with a key of two columns, beside an index that has them in the other order. */
class DenseFactsTest {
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
    store.beginCheckpoint();
    for (ByteSink out = new ByteSink(); store.save(out); ) {
      backup.restore(ColumnCodec.reader(out.take()));
    }
    backup.pending().rewind(1, 1);
    assertEquals(least, facts(backup));
    assertEquals(late, fireAll(backup, 3));
  }

  @Test
  void takesLessThanHalfTheMemoryOfAHashTable() {
    assertTrue(2 * bytesForEveryKey(Optional.of(index())) < bytesForEveryKey(Optional.empty()));
  }

  private long bytesForEveryKey(Optional<DenseKeys> dense) {
    MemoryAccount memory = new MemoryAccount(new NativeMemory());
    StoreState store = store(memory, dense);
    for (int key = 0; key < INDEXED * INDEXED; key++) {
      store.merge(new long[][] {{key / INDEXED}, {2L * (key % INDEXED)}, {key}}, 1);
      fireAll(store, 1);
    }
    return memory.bytes();
  }

  private StoreState store(Memory memory, Optional<DenseKeys> dense) {
    return new BestValueStore(
        TYPES, Merge.MIN, true, dense, new ScratchBuffers(memory, symbols, VECTOR));
  }

  /** Has the keys whose second column is even, as its columns 2 and 0. */
  private DenseKeys index() {
    Memory memory = new NativeMemory();
    Rows rows = new Rows(memory, 3);
    for (int key = 0; key < INDEXED * INDEXED; key++) {
      rows.append(new long[][] {{2L * (key % INDEXED)}, {7}, {key / INDEXED}}, 1);
    }
    List<Integer> key = List.of(0, 2);
    try (TableWriter writer = new TableWriter(TYPES, key, rows.size(), symbols, memory)) {
      RowGrouper.of(rows, TYPES, key, true, memory, writer);
      TableImage image = writer.finish();
      TableFile file = TableFile.open(image.part(1, 0, 0), image.bytes(), symbols);
      return new DenseKeys(file, List.of(1, 0), key);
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
    long[][] rows = new long[3][VECTOR];
    while (store.pending().count() > 0) {
      putAll(rows, store.pending().take(VECTOR, rows), fired);
      store.pending().fired(generation);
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
